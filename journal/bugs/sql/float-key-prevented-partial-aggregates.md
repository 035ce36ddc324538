# A floating-point grouping key prevented partial aggregates

An independent test of repeated queries (by a model) found that `GROUP BY i.weight` scanned all rows in each run.

**Cause.** The binder adds a `max` of each such key, which restores the sign of a zero. Views refused each aggregate of floats but `count`.

**Fix.** Views keep `min` and `max` of floats, which are exact.

As with any `max`, a segment was then scanned again when one of its rows changed. The scan now treats the `max` of a floating-point key as a further grouping key, which keeps the two zeros apart,
and the merge above it takes the maximum. Those groups can be subtracted.

**Tests.** `test_floating_point_group_key_*` and `test_extremes_of_floats_get_exact_partial_aggregates`.
