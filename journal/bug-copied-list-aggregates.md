# Copies of array_agg and string_agg order their elements differently

**Finder.** An independent, model-run test of clients.

**How it shows.** A correlated subquery that reads the result of an `array_agg` without `ORDER BY`, as in `EXISTS (SELECT 1 FROM
unnest(ids) ...)`, is false or NULL for most rows: 0 of 200 passed. Two references to a `WITH` query with such a list have
different values.

**Cause.** From reading: `must_run_once` in `shared_plans.rs` exempts both aggregates. The domain is a second evaluation, whose
arrays have another order, so the join back on the array finds no match.

**Status.** Open.

**Test.** In `crates/rumordb/tests/regression/test_repeated_subplans.py`:
`test_correlated_subquery_reads_the_result_of_array_agg` and `test_references_to_a_string_agg_have_equal_values`.
