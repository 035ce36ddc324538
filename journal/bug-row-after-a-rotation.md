# A row that committed after a table rotation was lost

**Found by:** an independent, model-run test of clients.

**Symptom.** In separate commits, a job renamed `inbox` and created it again, copied the old table, and dropped that. A writer from before the rename committed
between the copy and the `DROP`. Its row was in no table and no conflict. In PostgreSQL, the rename waits for that writer.

**Cause.** The `DROP` counted as having seen all visible rows.

**Fix.** If a connection's last commit has read a renamed table whose declared name another table has, its `DROP` or `TRUNCATE` of that table has seen only the cut of that read.
The first fix missed the copy of an empty table, which commits nothing, so the original case still failed.
Failing the writer was rejected: it would fail plain inserts at each rotation, and cannot work across a partition.

**What stays.** A removal by another connection, after a further commit, or after a read of its own transaction has seen the visible rows like any other. Copy and drop in one transaction.

**Cost.** None.

**Test.** `test_row_that_commits_after_the_copy_of_a_rotated_table_is_listed`, `test_row_that_a_copy_has_missed_is_listed_by_a_later_drop`.
