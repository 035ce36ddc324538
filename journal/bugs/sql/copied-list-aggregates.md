# Copies of array_agg and string_agg order their elements differently

**Finder.** An independent, model-run test of clients.

**How it shows.** A correlated subquery that reads the result of an `array_agg` without `ORDER BY`, as in `EXISTS (SELECT 1 FROM
unnest(ids) ...)`, is false or NULL for most rows: 0 of 200 passed. Two references to a `WITH` query with such a list have
different values.

**Cause.** Before the fix: `must_run_once` in `shared_plans.rs` exempts both aggregates. The domain is a second evaluation, whose
arrays have another order, so the join back on the array finds no match.

**Fix.** As in [copied-ties.md](copied-ties.md). All such calls of one aggregate get the same keys, so the elements of
their arrays still correspond. A list that only a percentile, `mode` or a scalar subquery reads stays unsorted.

**Cost.** A sorted list needs more time and memory. Over 1.1 million rows on 4 nodes, a self-join on 206 lists took 115 ms and
now takes 180 ms. Two references to one list of all rows took 62 ms and now take 604 ms.

**Test.** In `tests/system/sql/test_repeated_subplans.py`:
`test_correlated_subquery_reads_the_result_of_array_agg` and `test_references_to_a_string_agg_have_equal_values`.
`test_arrays_of_one_aggregate_keep_corresponding_elements` checks the common keys.
