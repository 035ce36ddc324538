# Open: simultaneous reloads keep the rows of both

**Found by.** An independent, model-run test of recent fixes.

**Symptom.** Two connections run `DROP TABLE IF EXISTS`, `CREATE TABLE` without a key and `INSERT` at once, each statement in its own commit. All succeed, and the table has both rows, without a conflict.
This occurred in 20 of 20 runs at one node, and 9 of 20 at two. PostgreSQL fails one `CREATE TABLE`.

**Cause.** Both creations commit, and merge like two `TRUNCATE`s. Both inserts then resolve the name to the winning generation.

**Status.** Open.

**Test.** `test_simultaneous_reloads_leave_the_rows_of_one` in `test_session_state_gaps.py`.
