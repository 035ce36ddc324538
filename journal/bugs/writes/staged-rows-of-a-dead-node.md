# A returned dead node adopted staged rows that were gone

**Found by.** A review of large writes (by a model). It was a known issue without a test.

**Symptom.** A cut-off node committed a large write, and was removed as dead. When it returned with that commit, the table lacked its rows.

**Cause.** The staged generations of a removed node were swept within seconds.

**Fix.** They stay for a day, like those of the recycle bin. A full disk discards them earlier. So did any `VACUUM`, which tools run routinely. It now keeps them and warns, because they may hold deleted values, and only `VACUUM FULL` discards them.

**What failed.** The first version marked the sweep as optional, which only another caller honors. Its test passed anyway, because swept rows stay readable for a minute. It now counts the stored rows.

**What remains.** A node that returns after that still adopts an empty generation. Keeping the rows for good would break the time bound of an erasure. Ignoring the adoption would need a replay that depends on a later sweep.

**Test.** `test_large_write_of_a_returned_dead_node_has_its_rows` in `tests/system/writes/test_staged_rows.py`. `test_vacuum_names_the_staged_rows_of_a_dead_node_until_it_discards_them` covers the warning.
