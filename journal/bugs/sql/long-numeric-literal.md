# A number with over 44 decimal places equalled its rounding

## Symptom

Found by an independent, model-run test of query results. `0.1 = 0.1000...01` was true, and `price < $1` missed a row.

## Cause

Such a number is held at 44 places, and was rounded to the nearest.

## Fix

It is truncated, and a last digit of 0 or 5 is raised if digits were lost. It then compares with any number of fewer places, and
rounds to fewer places, as the exact number does. Two such literals that agree in 44 places are refused with `0A000`.

Refusing every such number would have broken `price * $1` for the exact decimal expansion of a double, which drivers send.

## Cost

None.

## Tests

`test_comparison_does_not_round_long_numeric`, `boundary_cases.slt`.
