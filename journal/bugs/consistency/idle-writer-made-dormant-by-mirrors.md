# A pool missed its own writes at a node after one late reply of that node

**Found by** an independent test of histories (by a model).

**Symptom.** A pool had an idle connection to n0 and read at n1. After n0 had been paused for 0.3 s, 50 of 50 reads at n1 missed the preceding insert
at n0, on a healthy cluster and without a notice.

**Cause.** While n0 was silent, n1 asked its mirrors, which only know whether the client has written in the last 30 s. Their answer made the directory
entry dormant. The open connection held its lease, so n0 never announced the client again, and its later listings omitted it as unchanged.

**Fix.** An entry becomes dormant only by the answer of its own node, or once that node has exited or was removed.

Discarding the cursor of the listing would also have repaired the entry, but only after the node had answered. Until then commits would have skipped a
writer that still runs behind a partial network partition.

**Cost.** While such a node is silent without a known exit, each statement of that client keeps asking the possible mirrors. Before, that ended after
30 s.

**Test.** `test_pool_reads_its_writes_after_a_short_pause_of_an_idle_node`
