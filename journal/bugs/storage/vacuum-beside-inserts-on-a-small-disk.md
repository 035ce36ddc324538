# VACUUM warns beside steady inserts on a small disk

**Found by** an independent, model-run test of `VACUUM` with changing free space.

**Symptom.** With 100 MiB free and a reserve of 32 MiB, 20 commits of 8 KB per second into another table make `VACUUM` wait 30 s and warn. No table has a retention policy, and no file has the deleted value by then. With 140 MiB free, or once the inserts stop, it takes 2 s.

**Cause.** Two older storage logs remain, and `expedite_erasures` in `erasure/removal.rs` waits for their removal. They probably hold unmerged segments of the other table. Why that depends on the free space is not known.

**Fix.** None yet.

**Tests.** `test_vacuum_finishes_beside_small_copies` in `storage/test_vacuum.py`.
