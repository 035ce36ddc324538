# A wildcard in a subquery of RETURNING counts for no column

Found by an independent, model-run test of recent fixes.

**How it shows.** After `UPDATE stock ... RETURNING (1, 9, 'first') IN (SELECT stock.*)`, the connection overwrites another session's value
without a conflict. `EXISTS` is affected too. A regression of commit c11e30b6.

**Cause**, by reading. `may_read_column` (`postgres/src/plan/projection.rs`) matches column names and `Expr::Subquery`, but no wildcard in another
kind of subquery. `TableScope::may_read_row` searches for those.

**Fix.** Both use the same search. This costs nothing.

**Test.** In `writes/test_returning.py`: `test_lost_update_is_listed_after_a_row_subquery_in_returning`.
