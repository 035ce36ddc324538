# A subquery with a lateral join counted as correlated

**Found by:** an independent test of query results (by a model).

**Symptom.** A scalar subquery with `LIMIT 1` and a lateral join failed with `42601` inside a volatile `WITH` query with two references.

**Cause.** DataFusion's list of outer references includes those of a lateral join to the subquery's own tables. It accepts a correlated subquery with `LIMIT 1`, but the copies of that limit had been replaced by a scan of its rows.

**Fix.** A subquery that the binder finds uncorrelated has an empty list.

**Cost.** None. Such a subquery now runs once before its query, like any uncorrelated one.

**Test.** `test_limited_lateral_join_in_a_subquery_of_a_volatile_with_query` in `sql/test_subqueries.py`.
