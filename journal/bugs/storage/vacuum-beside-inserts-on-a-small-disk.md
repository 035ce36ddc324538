# VACUUM warns beside steady inserts on a small disk

**Found by** an independent, model-run test of `VACUUM` with changing free space.

**Symptom.** With 100 MiB free and a reserve of 32 MiB, 20 commits of 8 KB per second into another table make `VACUUM` wait 30 s and warn. No table has a retention policy, and no file has the deleted value by then. With 140 MiB free, or once the inserts stop, it takes 2 s.

**Cause.** Two older storage logs remain, and `expedite_erasures` in `erasure/removal.rs` waits for their removal. On a disk without ample space, even small inserts stay in the log as blocks. Those were merged only after a pause of the load, or after 120 s.

**Fix.** The blocks of the logs before an erasure are merged at once, as its last step. The same applies to a steady bulk load on any disk.

That first fix merged the blocks of all logs at once, and accepted a merge that left half of the reserve. Another independent test (by a model) showed that 70 MB of blocks beside 80 MiB of free space then made inserts fail with `53100`,
and that `VACUUM` still timed out with 60 MiB. This merge now leaves the whole reserve and a quarter more. If all logs do not fit, it takes the oldest, whose removal makes room for the next.

Inserts still failed in 1 of 9 runs on an overloaded machine, against 3 of 4 before. The probable cause is an ordinary merge of the remaining blocks or of the new segments, because `check_merge_space` leaves only half of the reserve.
[A later fix](merge-used-the-reserve.md) limits those merges too.

**Cost.** One early, smaller merge for each table that is being loaded, or one for each log on a nearly full disk.

**Tests.** `test_vacuum_finishes_beside_small_copies` in `storage/test_vacuum.py`, and `storage/test_vacuum_beside_unmerged_logs.py`.
