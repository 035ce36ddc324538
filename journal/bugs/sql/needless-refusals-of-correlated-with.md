# Valid uses of a correlated WITH query are refused

**Finder.** An independent, model-run test of the fixes of query results, against PostgreSQL 15. It is a regression of those fixes.

**How it shows.** `0A000` for two references to a correlated `WITH` query that only reads an uncorrelated one with `random()`, and for an aggregate whose subquery only reads a correlated `WITH` query.

**Cause.** From reading: `has_volatile_call` in `stabilize_correlated_table` includes the uncorrelated inputs, which run once. In `call.rs`, `list_subquery_columns` includes the outer columns of an inlined `WITH` query, which PostgreSQL ignores for the level of an aggregate.

**Fix.** The operators of a shared `WITH` query do not count as volatile. An aggregate that names a `WITH` query is not refused.

**Cost.** If that aggregate also reads an outer column directly, and no local one, it is computed in the inner query, as before the refusal.

**Test.** In `sql/test_repeated_subplans.py`: `test_correlated_query_with_two_references_reads_an_uncorrelated_sample`, `test_aggregate_has_a_subquery_of_a_correlated_query`.
