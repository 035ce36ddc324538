# Correlated subqueries and combiners merged 0 and -0

## Symptom

Found by independent, model-run tests of query results and of joins. `atan2(y, x)` and `y::text` had the value of 0 for -0 in a
correlated subquery, and two groups above a join became one.

## Cause

A grouping keeps one zero for both. The domain of a subquery, the combiner below a join and the removal of duplicates from a semi
join each group by columns that later expressions read.

## Fix

Unless a float is only compared, the domain holds its text, and the two rewrites do not apply.

A key of `GROUP BY`, `DISTINCT` or a set operation was returned as 0 where all its rows have -0. The grouping now also computes the
`max` of each floating-point key, and returns that for a zero. `mode`, `percentile_disc`, and `sum` and `array_agg` with `DISTINCT`, do likewise.

## Cost

A join whose condition or group key computes with floats of both inputs has no combiner below it. A floating-point key that
the query returns costs one more aggregate, and a `HAVING` on it runs after the grouping.

## Tests

`test_group_key_keeps_sign_of_zero`, `boundary_cases.slt`,
`test_correlated_subquery_keeps_sign_of_zero`, `test_aggregate_above_join_distinguishes_negative_zero`, and shapes of the random
queries.
