# A list of correlated VALUES has a random order

Found by an independent, model-run test of recent fixes.

**How it shows.** `SELECT ARRAY(SELECT n FROM (VALUES (id + 3), (id), (id + 2)) numbers (n)) FROM items` returns the elements in an order that
changes between runs. So does `string_agg`. PostgreSQL does not guarantee the order of `VALUES`, but keeps it. It precedes commit c52e2f36.

**Cause.** `unite_rows` makes each row an input of a union, and those run in parallel.

**Fix and cost.** The index of the input is a sort key: see [sorted-correlated-arrays.md](sorted-correlated-arrays.md).

**Test.** In `sql/test_list_order.py`: `test_array_keeps_the_order_of_correlated_values`.
