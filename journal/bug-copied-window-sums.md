# A correlated subquery over a floating-point window sum is NULL

**Finder.** An independent, model-run test of clients.

**How it shows.** With `sum(x) OVER (PARTITION BY ...)` of floats in a subquery in `FROM`, a correlated `count(*)` that compares
with the sum is NULL for 177,000 of 200,000 rows. A `LATERAL` loses those rows. `array_agg` as a window function does the same.

**Cause.** From reading: `must_run_once` examines only aggregate functions, and `distinguishes_peers` is false for these frames.
The sums of the domain differ from those of the outer rows in the last digits, so the join back on them finds no match.

**Status.** Open.

**Test.** In `crates/rumordb/tests/regression/test_repeated_subplans.py`: `test_correlated_count_over_a_window_sum_is_not_null`.
