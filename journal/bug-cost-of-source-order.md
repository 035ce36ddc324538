# Lists in source order fail with 53200, or take up to 90 times as long

**Finder.** An independent, model-run test of the fixes of query results, against PostgreSQL 15. It is a regression of those fixes.

**How it shows.** A `string_agg` of 9 million rows and 15 MB over `LEFT JOIN LATERAL generate_series` fails on nodes of 1 GiB; it took 0.16 s. An `array_agg` of a million groups over a lateral `VALUES` takes 17 s instead of 0.23 s.

**Cause.** From reading: `order_aggregate_calls` turns the call into a sorted `array_agg`, which has one accumulator for each group, and holds the sort keys of each element.

**Fix.** None yet.

**Test.** In `test_source_order_side_effects.py`: `test_list_of_a_lateral_join_needs_no_more_memory_than_its_result`, `test_lists_of_many_groups_take_at_most_10_times_the_cpu_time_of_a_count`.
