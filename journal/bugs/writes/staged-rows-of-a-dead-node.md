# A returned dead node adopted staged rows that were gone

**Found by.** A review of large writes (by a model). It was a known issue without a test.

**Symptom.** A cut-off node committed a large write, and was removed as dead. When it returned with that commit, the table lacked its rows.

**Cause.** The staged generations of a removed node were swept within seconds.

**Fix.** They stay for a day, like those of the recycle bin. A full disk discards them earlier. So did any `VACUUM`, which tools run routinely. It now keeps them and warns, because they may hold deleted values, and only `VACUUM FULL` discards them.

**What failed.** The first version marked the sweep as optional, which only another caller honors. Its test passed anyway, because swept rows stay readable for a minute. It now counts the stored rows.

**What remains.** A node that returns after that adopts a generation whose rows are gone. Queries of the table fail with `58R01` until a `TRUNCATE` or a `DROP TABLE`.

**Why the rows cannot be kept.** The members get the same messages whether or not the dead node has committed. If it has not, the rows may hold deleted values, which an erasure must remove in bounded time, and they can fill a disk.
So the members discard them in both cases, and the dead node has replicas of only some partitions. That leaves an error, a partial answer, or undoing the commit.

**An attempt to undo it.** The replay of the catalog ignored all entries of a commit that adopts a generation which a concurrent sweep names. The replicas converged, and no query failed with `58R01`.
But the acknowledged table did not exist, and a later insert of the dead node into it was in no table and no conflict, because a staged generation lists none. The error was preferred to that silent loss.
A complete version would have to list the commit and all that depend on it, as a seal does, but for a commit whose origin continues.

**Test.** `test_large_write_of_a_returned_dead_node_has_its_rows` in `tests/system/writes/test_staged_rows.py`. `test_vacuum_names_the_staged_rows_of_a_dead_node_until_it_discards_them` covers the warning.
`test_large_write_of_a_dead_node_that_returns_after_its_sweep_is_readable` is an expected failure.
