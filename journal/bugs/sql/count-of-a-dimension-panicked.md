# A count that depends on a dimension made each build of partial aggregates panic

Two independent tests (by a model) found it with `count(*) FILTER (WHERE i.category = 'tea')`. The answers were right, but each run
scanned the table, and those that built scanned it twice.

**Cause.** `AffineOutput::find_output` chose a column of the dimension on which only a count depends. Only sums have slopes, so the
slope table had rows of length zero.

**Fix.** It chooses a column only if a sum depends on it.

**Tests.** `test_count_with_dimension_filter_gets_partial_aggregates` and `test_count_with_a_filter_on_a_dimension_is_kept_without_a_panic`.
