# One run of the history checker missed a write behind a partial network partition

**Found by** the history checker, with seed 5336 at commit 6551fee (finding AR in `journal/design/history-checker.md`).

**Symptom.** A pool wrote at n5, which reached only n3, and missed that write at n6 1.4 s later. `WriteOrder` failed 71 times.

**Cause.** The record is gone, so the cause is not proven. Reading gives two candidates. At that commit, a first commit did not wait for its relayed
announcement, and commits were not deferred behind a silent writer; 6a1ca270, 370c62f7 and bd3f352d changed both. Also, the answers of mirrors could
make the entry of an idle connection dormant, and a commit skips the dormant entry of a node that is down.

**Fix.** The second candidate is [fixed too](idle-writer-made-dormant-by-mirrors.md).

**Cost.** None.

**Test.** `test_pool_keeps_its_writes_in_order_behind_a_partial_partition` repeats that topology with first commits and with idle connections, and
misses no write. An independent test had missed none in 96 tries before this fix.

That test also passes on commit 465115b8, so it confirms neither candidate.
