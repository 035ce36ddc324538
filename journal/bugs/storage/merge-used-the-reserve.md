# An ordinary merge used the disk reserve

**Found by** an independent test of `VACUUM` on a small disk (by a model), as [the rest of another bug](vacuum-beside-inserts-on-a-small-disk.md).

**Symptom.** A load of 70 MB left about 90 MiB free on a disk with a reserve of 32 MiB. A second later, inserts into any table failed with `53100`.

**Cause.** The blocks of the load were merged at once, and their logs stay until the next checkpoint. A merge had to leave only half of the reserve, while a commit needs all of it.

**Fix.** `fit_merge_to_space` starts a merge only if it leaves the reserve and a quarter more. Otherwise it takes the blocks of one closed log, whose removal makes room for the next.

**What remains.** A limit without exceptions was rejected by reasoning. These merges still use up to half of the reserve:

| merge | why it cannot wait |
| --- | --- |
| of a table with a backlog | Erasures wait until no table has one. |
| of at most a quarter of the reserve | On such a disk each insert is a block, and their number would have no bound. |
| of a log that precedes an erasure | The erased value would stay on disk. |
| while commits are refused already | It can release a log. |

Writes during a merge can also exceed its margin of a quarter, so `test_vacuum_of_a_small_table_refuses_no_insert` remains an expected failure that is not strict.
The second and third start only after the checkpoint that follows the previous merge. [The rewrite of a segment by an erasure](vacuum-needs-space-of-another-table.md) is unchanged.

**Cost.** On a nearly full disk, a load becomes one segment for each log, and the merge of those can wait for free space. Other disks are not affected.

**Test.** `storage/test_merges_beside_the_reserve.py`.
