# RETURNING with a correlated subquery reorders the rows

Found by an independent, model-run test of clients.

**How it shows.** `INSERT ... VALUES ... RETURNING id, (SELECT ...)` returns its rows in another order than that of `VALUES`, which PostgreSQL keeps.

**Cause.** The subquery becomes a join, and the query of the clause had no order.

**Fix.** If the clause has a subquery, its input is sorted by the index of each written row, and the query inherits that order.

**Cost.** One sort of the returned rows.

**Test.** In `sql/test_list_order.py`: `test_returning_with_a_subquery_keeps_the_order_of_values`.
