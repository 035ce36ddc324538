# VACUUM warns beside steady inserts on a small disk

**Found by** an independent, model-run test of `VACUUM` with changing free space.

**Symptom.** With 100 MiB free and a reserve of 32 MiB, 20 commits of 8 KB per second into another table make `VACUUM` wait 30 s and warn. No table has a retention policy, and no file has the deleted value by then. With 140 MiB free, or once the inserts stop, it takes 2 s.

**Cause.** Two older storage logs remain, and `expedite_erasures` in `erasure/removal.rs` waits for their removal. On a disk without ample space, even small inserts stay in the log as blocks. Those were merged only after a pause of the load, or after 120 s.

**Fix.** The blocks of the logs before an erasure are merged at once, as its last step. The same applies to a steady bulk load on any disk.

**Cost.** One early, smaller merge for each table that is being loaded.

**Tests.** `test_vacuum_finishes_beside_small_copies` in `storage/test_vacuum.py`.
