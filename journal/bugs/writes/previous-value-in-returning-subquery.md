# A subquery of RETURNING that scans the written table counts for no column

Found by an independent, model-run test of recent fixes.

**How it shows.** After `UPDATE stock ... RETURNING (SELECT previous.quantity FROM stock previous WHERE previous.id = stock.id)`, the connection
overwrites another session's value without a conflict. A view of the table and an upsert are affected too. A regression of commit 835425a7.

**Cause**, by reading. `may_read_column` (`postgres/src/plan/projection.rs`) no longer counts a scalar subquery for all columns, and
`TableScope::match_column` accepts only the alias of the target. `IN`, `EXISTS` and `ARRAY` subqueries have had this gap since commit c11e30b6.

**Fix.** An item that names the written table counts for each of its columns whose name it has, with any qualifier. With a view of that table, a wildcard
or a list of column aliases, it counts for all (`postgres/src/plan/indirect_reads.rs`).

**Cost.** In those three cases, a column that the client has not read can be listed if another session changes it and this one then sets it.

**Test.** In `writes/test_returning.py`: `test_lost_update_is_listed_after_returning_a_subquery`.
