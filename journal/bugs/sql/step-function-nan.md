# A scan missed the NaN of zero times infinity

## Symptom

Found by an independent, model-run review of the code. `n * 'Infinity'::float8 <= 'Infinity'` was true for 0 in a large table.

## Cause

Every product with a constant counted as monotonic, so the scan evaluated the comparison only at the ends of a range.

## Fix

Floating-point arithmetic is monotonic only with a finite constant other than zero.

## Cost

None.

## Tests

`test_comparison_of_a_product_with_infinity_sees_nan`.
