# One full disk stops all expiry

**Found by** an independent, model-run review of the code, which showed it on running nodes.

**Symptom.** While the disk of the first node was full, no row of any table expired, so the other disks grew too.

**Cause.** Only the first node that is up committed expiries and the daily erasure, and a node that cannot commit is up.

**Fix.** Each other node checks its own replicas, without messages. It runs a round when an expiry has been due there for five rounds for each node
before it. The daily erasure has the same rule, with its hourly checks. Skipping nodes that report a failing log was rejected: it would not cover a first node
that lags, or that one peer does not answer.

**Cost.** Two nodes can commit the same expiry, which is harmless. An expiry that is taken over is at least five rounds late.

**Test.** `test_rows_expire_while_one_disk_is_full`. The takeover of the daily erasure has no test.
