# A list aggregate interleaves the arrays of different rows

**Finder.** An independent, model-run test of the fixes of query results, against PostgreSQL 15. It is a regression of those fixes.

**How it shows.** `string_agg` over `LEFT JOIN LATERAL unnest(...)` returns the first elements of all rows, then the second ones, if the left input has `ORDER BY ... LIMIT`, `DISTINCT`, `UNION ALL` or a recursion. So does a list of an `unnest` above a window with keys. `row_number() OVER ()` has the same order.

**Cause.** From reading: `list_identity_keys` in `source_order.rs` has no keys for such an input, and `rewrite_operator` keeps the keys of a sort only if its input has some. The position in the array is then the only sort key.

**Fix.** An input without identifying columns is numbered with `row_number()`, in its own order if it has one.

A select list with `unnest` and `ORDER BY` had the same mistake: it sorted rows with equal keys by the positions alone. The primary keys, the group keys or a row number now precede those.

**Cost.** One more window for such an input. `SELECT id, unnest(...) FROM (subquery) ORDER BY id LIMIT 5` over a million rows takes 0.19 s instead of 0.06 s (one run each, 3 nodes on a shared machine).

**Test.** In `sql/test_list_order.py`: `test_list_keeps_the_elements_of_one_row_adjacent`, `test_list_above_a_window_keeps_the_elements_of_one_row_adjacent`. In `sql/test_list_order.py`: `test_sort_keeps_the_elements_of_equal_rows_adjacent`.
