# Roots and repeated quotients differ from PostgreSQL's after 16 digits (open)

## Symptom

Found by a model-run comparison with PostgreSQL 15. `floor(1 / 3.0 / 2 * 6)` is 0 instead of 1, and `sqrt(2.5) * sqrt(2.5) = 2.5` is true
instead of false. A quotient with over 16 decimal places does not fit a plain `numeric` column (`22003`).

## Cause

PostgreSQL rounds such a result at a scale that depends on the scale of each operand's value. Here a column has one scale, which is 44
for an inexact result and 16 for a plain `numeric`.

## Fix

None. These were considered and not built:

- Stored values have lost their scales, so no fix exists for the operands of a plain `numeric` column without a new type in storage.
- The binder knows the scales of some operands. Using only those would give `a / b / c` other digits than the same quotient through a
  subquery, so comparisons that are true today, and in PostgreSQL, would become false.
- Rounding a stored quotient to 16 places would turn a clear error into a silent loss of digits.

## Cost

None.

## Tests

`test_rare_statement_has_the_result_of_postgresql`, which is expected to fail.
