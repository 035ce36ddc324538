# Lists in source order fail with 53200, or take up to 90 times as long

**Finder.** An independent, model-run test of the fixes of query results, against PostgreSQL 15. It is a regression of those fixes.

**How it shows.** A `string_agg` of 9 million rows and 15 MB over `LEFT JOIN LATERAL generate_series` fails on nodes of 1 GiB; it took 0.16 s. An `array_agg` of a million groups over a lateral `VALUES` takes 17 s instead of 0.23 s.

**Cause.** From reading: `order_aggregate_calls` turns the call into a sorted `array_agg`, which has one accumulator for each group, and holds the sort keys of each element.

**Fix.** `functions/sorted_list.rs` collects the values and keys of all groups in two lists, and sorts each group at the end. The name and the partial state are DataFusion's, so plans are unchanged.
The million groups take 0.52 s, and 0.35 s without sort keys (one run each, 3 nodes on a shared machine).

**Failed attempt.** Omitting the keys for a constant series with a correlated filter reversed its lists on 500,000 rows.

An aggregate without groups already had a sort below it, which can spill. `optimizer/presorted_lists.rs` removes the keys from its calls, if that sort satisfies all of them.

**Dropped attempt.** An `unnest` that keeps empty lists replaced the left join of such an aggregate. It passed the test, but did not help a lateral `VALUES`.

**Open.** `row_number() OVER ()` above such a join sorts all rows before a `LIMIT`: over 12 s instead of 0.08 s for 15 million.
The keys stay, because without them lists of three elements silently had another order.

**Cost.** Every grouped `array_agg` and `string_agg` with `ORDER BY` uses the new accumulator. The row format of its keys is not reserved while it sorts.

**Test.** In `sql/test_list_order.py`: `test_list_of_a_lateral_join_needs_no_more_memory_than_its_result`, `test_lists_of_many_groups_take_at_most_10_times_the_cpu_time_of_a_count`. In `sql/test_list_order.py`: `test_long_list_of_lateral_values_needs_no_more_memory_than_its_result`, `test_long_list_of_a_union_of_series_needs_no_more_memory_than_its_result`.
