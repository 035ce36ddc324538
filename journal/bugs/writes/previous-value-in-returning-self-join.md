# A column of a self-join in RETURNING counts for no column

Found by an independent, model-run test of recent fixes.

**How it shows.** After `UPDATE stock ... FROM stock previous WHERE previous.id = stock.id RETURNING previous.quantity`, the connection
overwrites another session's value without a conflict. By reading, a regression of commit c11e30b6.

**Cause**, by reading. `extract_joined_columns` (`postgres/src/plan/joined_columns.rs`) replaces `previous.quantity` with an appended column,
which `may_read_column` (`postgres/src/plan/projection.rs`) matches with no column of the table.

**Fix.** If the clause has a column of a joined table, [the search for indirect reads](previous-value-in-returning-subquery.md) also covers the `FROM` clause.

**Cost.** A column that only the condition of a joined subquery names counts as read too.

**Test.** In `writes/test_returning.py`: `test_lost_update_is_listed_after_returning_a_self_join`.
