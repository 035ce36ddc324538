# A correlated subquery over a floating-point window sum is NULL

**Finder.** An independent, model-run test of clients.

**How it shows.** With `sum(x) OVER (PARTITION BY ...)` of floats in a subquery in `FROM`, a correlated `count(*)` that compares
with the sum is NULL for 177,000 of 200,000 rows. A `LATERAL` loses those rows. `array_agg` as a window function does the same.

**Cause.** Before the fix: `must_run_once` examines only aggregate functions, and `distinguishes_peers` is false for these frames.
The sums of the domain differ from those of the outer rows in the last digits, so the join back on them finds no match.

**Fix.** As in [copied-ties.md](copied-ties.md): the sum adds its rows in a total order. That alone failed for a large
`OVER ()`, which `global_window.rs` divided into sampled ranges. It no longer divides a floating-point sum that has sort keys.

**Cost.** One thread sorts and holds each partition of such a sum, also for a user's `ORDER BY` with an unbounded frame. So a very
large one can reach the memory limit. Two references to `sum(x) OVER ()` of 1.1 million rows took 87 ms and now take 433 ms.

**Test.** In `tests/system/sql/test_repeated_subplans.py`: `test_correlated_count_over_a_window_sum_is_not_null`.
Also `test_references_to_order_dependent_window_functions_have_equal_values` and
`test_references_to_a_large_global_float_sum_have_equal_values`.
