# A REAL result was one unit off in ties

## Symptom

Found by an independent, model-run test of storage. `32.1::real + (-2.13)::real` was 29.97 instead of 29.969997.

## Cause

A DOUBLE PRECISION was narrowed through its shortest text, which is not on the tie.

## Fix

The processor narrows it, with checks for overflow and underflow.

## Cost

None.

## Tests

`test_sum_of_reals_rounds_a_tie_to_even`.
