# Open: a transaction waits for each unreachable row after scans without keys

**Found by** an independent, model-run test of recent fixes. It is a regression of commit e657b0a8.

**Symptom.** A connection runs two scans without the primary key, and its node, one of six, is cut off. A transaction of 20 updates by key takes 3.7 s, and took 0.9 s before.
Each statement with an unreachable row waits 0.35 s until the other nodes count as down. The changelog promises one wait.

**Cause**, by reading. `record_omitted_rows` reads the written rows at the cuts of the scans in each statement, also after a read of the transaction has failed.

**Test.** `test_transaction_after_scans_does_not_wait_for_each_unreachable_row` in `writes/test_scans.py`.
