# Some functions allocated large values unchecked

## Symptom

Found by an independent, model-run test of access control and overload. Nested `encode`, `regexp_matches` on 20 MB, doubling an
array in a recursive query, and a default of 100 KB under `INSERT ... SELECT` each used over twice the memory limit. `lpad` and
`rpad` panicked for a negative length from a column.

## Cause

Only a few listed functions checked the free memory. DataFusion converts the lengths of a padding to unsigned numbers.

## Fix

The check is now in the shared loops of all row functions and all array functions, and in the regular expression functions. The
optimizer leaves a call with a result above 4 MiB to the execution. Defaults are added to a batch in slices. Negative lengths
count as 0, also a constant one beside a column, which a later comparison of all functions with PostgreSQL found.

## What failed

The check in `encode` alone: the optimizer folded the calls that fitted, and then copied that constant into names and rules until
memory ran out.

## Cost

A constant above 4 MiB that an expression computes is computed for each batch.

## Tests

`test_large_computed_value_stays_within_memory_limit`, `test_padding_to_negative_length_from_column_returns_empty_text`.
