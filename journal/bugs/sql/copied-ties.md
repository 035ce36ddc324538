# Copies of a subplan choose different rows among ties

**Finder.** An independent, model-run test of clients.

**How it shows.** Without any fault, a query loses rows or joins the wrong ones if it reads a choice among ties twice: by two
references to a `WITH` query, or by a correlated subquery or `LATERAL` above it. The choice can be `DISTINCT ON`, a correlated
`ORDER BY ... LIMIT`, `row_number` beside a correlated subquery or a set-returning function, or `first_value` or `last_value` of
a `RANGE` frame. A self-join returned 0 of 200 rows, and shares of a total added up to 95.98%. The result varies between runs.

**Cause.** Before the fix: `shared_plans.rs` breaks ties only in a window directly below a projection. `keep_first_rows` and
`Domain::push_into_limit` put a filter there, and a subquery or a set-returning function puts a join or an unnest there.
`select_scalar` turns a correlated `LIMIT 1` into the aggregate `first_value`, which `must_run_once` does not list.
`distinguishes_peers` is false for most `RANGE` frames of `first_value`, `last_value` and `nth_value`.

**Fix.** `tie_breaking.rs` finds the copies of the window or aggregate itself, whatever is above it. If the query reads an
order-dependent call in two copies, the call is also sorted by the input columns that the result depends on. Every window
function except the four ranks counts as order-dependent. Further sort keys would split the peers of a `RANGE` or `GROUPS`
frame, so such a call becomes a `framed_` function, which gets its peers as an argument. Running these operators once was
rejected, because the coordinator would hold all their rows. The first build projected `__grouping_id`, which failed beside `grouping()`.

**Cost.** The self-join of a `DISTINCT ON` over 1.1 million rows on 4 nodes took 43 ms and now takes 81 ms (medians of 5 runs,
on a shared machine). The plan of a query without such copies has no further sort keys.

**Test.** In `tests/system/sql/test_repeated_subplans.py`:
`test_references_to_a_distinct_on_query_have_equal_rows`, `test_lateral_aggregate_keeps_the_rows_of_distinct_on`,
`test_lateral_aggregate_keeps_the_rows_of_a_lateral_limit`,
`test_references_to_a_scalar_subquery_with_a_limit_have_equal_values`, `test_references_to_a_row_number_have_equal_values` and
`test_references_to_the_last_value_of_a_range_frame_have_equal_values`.
`test_added_sort_keys_keep_the_results_that_do_not_depend_on_ties` checks the rewritten frames.
