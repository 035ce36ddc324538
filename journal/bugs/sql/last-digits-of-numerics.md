# Roots, powers and repeated quotients differed from PostgreSQL's after 16 digits

## Symptom

Found by a model-run comparison with PostgreSQL 15. `floor(1 / 3.0 / 2 * 6)` was 0 instead of 1, and `sqrt(2.5) * sqrt(2.5) = 2.5` was true
instead of false. The average of a plain `numeric` column also had more digits than PostgreSQL's from 10,000 up.

## Cause

PostgreSQL rounds such a result at a scale that depends on the scale of each operand's value. Here a column has one scale, which is 44
for an inexact result and 16 for a plain `numeric`.

## Fix

The binder already derived an expression for the scale of a value, for its text. Quotients, roots, powers and logarithms now take the scales
of their operands as arguments, and round by PostgreSQL 15's rules.

An earlier round rejected this, because `a / b / c` would get other digits than the same quotient through a subquery. So scales now also pass
through set operations, `DISTINCT`, `VALUES`, shared `WITH` queries, scalar and correlated subqueries, `USING`, group keys, `min`, `max` and window functions.

- A scale that stays unknown counts as that of the value without trailing zeros. A refusal would hit every average of a plain `numeric` column.
- The expression for a scale doubles with each nested division, so it is dropped beyond 1,000 nodes.
- Equal values with different scales have the highest in a group. PostgreSQL takes that of the row that it reads first.
- `round(x, 16)` and `round(x, 24)` counted as numbers without a declared scale, so their text was refused. That is fixed too.

Of 2,959 random queries in 30 shapes that were compared digit by digit, 12 differ: two by the scale of a group, and ten in or after a variance of quotients.

## Still open

- A column without a declared scale has lost its trailing zeros, and so has a value that passed through an array or a recursive query. That changes a result
  only if those zeros reach beyond its 16th digit. No fix exists for stored values: `100000` and `100000.00000000000000` have the same bytes, and PostgreSQL gives them different quotients.
  New values would need a stored scale, and so the wider type below.
- A result has at most 44 decimal places, and a variance of quotients can differ after 30.
- A quotient with over 16 decimal places does not fit a plain `numeric` column (`22003`). Its 38 digits cannot hold 20 places and the 22 integer digits that
  stored tables may use. Rounding would turn a clear error into a silent loss, so the fix is a wider type in segments, keys, commits and backups. It was not built.

## Cost

- A division with a quotient or a plain `numeric` as an operand has no vector kernel. A sum of quotients that is divided also aggregates their scales.
- A scalar subquery whose quotient is divided runs twice, once for the scale. A statement with an unknown scale is bound twice.
- Plans have new functions, so the query protocol has version 3.

## Tests

`quotients.slt`, and `test_rare_statement_has_the_result_of_postgresql`, whose cases `stored_quotient` and `stored_trailing_zeros` are expected to fail.
