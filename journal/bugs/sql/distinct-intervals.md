# `DISTINCT` counted equal intervals twice

## Symptom

Found by an independent, model-run comparison of query results with PostgreSQL 15. `sum(DISTINCT ...)` and `avg(DISTINCT ...)`
added both '1 day' and '24 hours', and arrays of them were two groups.

## Cause

These operations compared the three fields of an interval instead of its length.

## Fix

The sum is computed from the list of a group's values, with one value for each length. Arrays of intervals have a comparison key.
`array_agg(DISTINCT interval)`, which failed with 22023, is refused with 0A000.

## Cost

None.

## Tests

`test_distinct_aggregate_merges_equal_intervals`, `ambiguous_forms.slt`.
