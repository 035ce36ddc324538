# A list aggregate interleaves the arrays of different rows

**Finder.** An independent, model-run test of the fixes of query results, against PostgreSQL 15. It is a regression of those fixes.

**How it shows.** `string_agg` over `LEFT JOIN LATERAL unnest(...)` returns the first elements of all rows, then the second ones, if the left input has `ORDER BY ... LIMIT`, `DISTINCT`, `UNION ALL` or a recursion. So does a list of an `unnest` above a window with keys. `row_number() OVER ()` has the same order.

**Cause.** From reading: `list_identity_keys` in `source_order.rs` has no keys for such an input, and `rewrite_operator` keeps the keys of a sort only if its input has some. The position in the array is then the only sort key.

**Fix.** An input without identifying columns is numbered with `row_number()`, in its own order if it has one.

**Cost.** One more window for such an input. The arrays of rows with equal sort keys can still interleave in a correlated `unnest` above a sorted `unnest`, as they did before the sort keys. That cause was not examined.

**Test.** In `test_source_order_side_effects.py`: `test_list_keeps_the_elements_of_one_row_adjacent`, `test_list_above_a_window_keeps_the_elements_of_one_row_adjacent`.
