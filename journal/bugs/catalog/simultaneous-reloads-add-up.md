# Simultaneous reloads kept the rows of both

**Found by.** An independent, model-run test of recent fixes.

**Symptom.** Two connections run `DROP TABLE IF EXISTS`, `CREATE TABLE` without a key and `INSERT` at once, each statement in its own commit. All succeed, and the table has both rows, without a conflict.
This occurred in 20 of 20 runs at one node, and 9 of 20 at two. PostgreSQL fails one `CREATE TABLE`.

**Cause.** Both creations commit, and merge like two `TRUNCATE`s. Both inserts then resolve the name to the winning generation.
A `CREATE TABLE` also forgot its `DROP`, and so started no generation, if the other creation arrived between its two looks at the catalog.

**Fix.** A connection remembers the generation that its `CREATE TABLE` has started. If that has lost to a concurrent one, its first write to the table fails with `42P07`.
The code is not `40001`, because a client that repeats only the insert would double the rows. If its node does not know of the loss yet, the rows become conflicts.

**What stays.** If one run drops the still empty table of the other, both insert into one table, as in PostgreSQL. The test therefore runs both `DROP`s before both creations.

**Cost.** After two such creations on both sides of a partition, the losing connection's first write fails once, if it follows the heal.

**Tests.** `test_simultaneous_reloads_leave_the_rows_of_one`, `test_reload_whose_creation_has_lost_fails_at_its_first_write` and `test_reload_writes_after_its_own_truncations`.
