# Wrong values from shortcuts of the binder

An independent, model-run test found six wrong answers. About 7,000 neighbouring queries were then compared with PostgreSQL 15, by value and by type OID.

| symptom | cause | rule |
| --- | --- | --- |
| A scalar subquery with `ROLLUP` repeated its outer row. | DataFusion's `max_rows` is too low for grouping sets, for a full join, and for a filter such as `k = m + 1` on a unique `k`. | The binder proves "at most one row" itself, from a list of operators. |
| `pg_typeof(sum(x))` had a row for each input row. | The binder replaced the call by a constant before it looked for aggregates. `round(sum(x), NULL)` and `sum(x) = ANY ('{}')` have the same shape. | After binding any expression, operands with a lost aggregate or set-returning function are attached again. |
| `1e-50::float8::numeric` was 1e-44. | The cast keeps a non-zero last digit for a later rounding, but nothing checked that digits were left. | Every inexact `NUMERIC` below 1e-29 is `22003`. |
| `ARRAY[ARRAY[1, 2]]::text[]` had the element `{1,2}`. | The cast was applied to each element of the constructor. | A constructor refuses an array as an element, before any cast. |
| `greatest` returned the last of equal intervals. | The packed key also ordered the months and days. | It compares keys, and keeps the first value. |
| `indkey` was `text`. | The type was taken after the output function. | It is taken before. A comparison of all catalog columns found 38 more with another type. |

## What the comparison added

- A product or quotient with an operand below 1e-29 was exempt from the check, on the guess that such an operand is a rounding error. So
  `1e-30::float8::numeric * 1e-30::float8::numeric` was 0. The exemption is gone, at the price of an error for the average of squared rounding errors.
- The strict cast would have broken `round(exp(-200)::numeric, 4)`, which was right. A cast directly below a rounding, or below a comparison with an exact number, therefore keeps the lenient form.
- A cast of a computed array to `numeric[]`, and `percentile_disc` with a list of fractions, rounded to 16 places. `percentile_disc` of arrays nested its result.

## Left as it is

`min` and `max` return any of several equal values. PostgreSQL returns the last or the first in scan order, which its parallel plans do not fix either.
A `regclass` result stays `text`, because its binary form needs the OID and the encoder has only the name.

## Guarded subqueries

`CASE WHEN EXISTS (...) THEN (SELECT 100 / count(*) ...) END` failed, because the guard only replaced outer columns by NULL, and the division reads none.
The guard now filters the subquery's domain. Computing the guard in a projection below the operator was rejected: in a `WHERE`, it would run before the join
conditions. A later guard that itself has a fallible subquery is not used, since each would double the plan.

## Tests

`folded_values.slt`, `catalog_types.slt`, `recursive_joins.slt`, `guarded_subqueries.slt` and `catalog/test_pg_catalog.py`.

## Later corrections

A comparison with PostgreSQL 15 found three more differences.

- The error for a float below 1e-29 also refused `round(100 * w::numeric, 2)` and `round(sum(w::numeric), 2)`. Reading such a float as 0 would be wrong for a
  large factor, and for a sum that is otherwise a tie, such as 0.005 - 1e-50. A product is instead estimated in floats, and is 0 if it is far below the last digit.
  A sum counts its tiny operands, rounds both ends of its error interval, and fails if they differ. The cost was not measured.
  The rule for products runs after grouping: the earlier rewrite of `round(w::numeric, 2)` had hidden the key of `GROUP BY w::numeric`.
- `indkey::int2[]` lost the lower bound 0. A bound in each value would change every array function, so it is a part of the type, and mixing both bounds is `0A000`.
- An outer join with a subquery in `ON` joined its matches back by equality, under which 0 and -0 are one value. It now joins by the text of a float.
