# A floating-point grouping key prevented partial aggregates

An independent test of repeated queries (by a model) found that `GROUP BY i.weight` scanned all rows in each run.

**Cause.** The binder adds a `max` of each such key, which restores the sign of a zero. Views refused each aggregate of floats but `count`.

**Fix.** Views keep `min` and `max` of floats, which are exact.

**Cost.** As with any `max`, a segment is scanned again when one of its rows changes. A count of the positive zeros could be
subtracted instead, but no kernel tests the sign of a zero, so it would slow each scan. That was not built.

**Tests.** `test_floating_point_group_key_gets_partial_aggregates` and `test_extremes_of_floats_get_exact_partial_aggregates`.
