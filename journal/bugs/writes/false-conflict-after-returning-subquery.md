# A scalar subquery in RETURNING causes a false conflict

Found by an independent, model-run test of recent fixes.

**How it shows.** After `UPDATE stock ... RETURNING (SELECT count(*) FROM orders)`, the connection's next assignment to `quantity` lists
another session's earlier value as `concurrent_update`, although the clause has not shown that column. It precedes commit c11e30b6.

**Cause**, by reading. `may_read_column` (`postgres/src/plan/projection.rs`) counts each scalar subquery for all columns.

**Fix.** A subquery counts only for the columns that it names, or selects with `table.*`. This costs nothing.

**Test.** In `writes/test_returning.py`: `test_returning_subquery_of_another_table_causes_no_conflict`.
