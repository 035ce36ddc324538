# A correlated list over a table reverses the elements of a row

**Finder.** An independent, model-run test of the fixes of lists and scans, against PostgreSQL 15.

**How it shows.** `ARRAY(SELECT tag FROM events e, unnest(string_to_array(e.value, ',')) tag WHERE e.id = events.id)` returns `{m,a,z}` for `z,a,m`. `string_agg` over a series can do the same. 629d09a has it too.

**Cause.** From reading: `list_affected_calls` in `source_order.rs` adds no sort keys above a table and an inner lateral function, but the decorrelation puts a join below the aggregate.

**Fix.** Every correlated list, unordered window and unsorted `LIMIT` above an ordered source gets the positions, also above a table.

**Cost.** 30,000 correlated lists with 2 million elements take 0.8 s instead of 0.2 s (one run each, 3 nodes on a shared machine).

**Test.** `test_correlated_array_over_a_table_keeps_the_order_of_unnest` in `sql/test_list_order.py`, and `test_correlated_limit_over_a_table_returns_the_first_elements` in `sql/test_list_order.py`.
