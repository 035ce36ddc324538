# Window functions took a node past its memory limit

## Symptom

Found by an independent, model-run test of access control and overload. `string_agg` or `array_agg` over a window of 50,000 rows,
`lag` with a long default, and `count(*) OVER ()` of a long series each used over twice the limit.

## Cause

The operator assumed that no result is larger than an input value. A partition that did not fit went to DataFusion's operator,
which reserves nothing.

## Fix

Accumulators with results of variable size count them against the free memory, and so do functions that copy a value. A partition
that must be held whole fails with `53200` if it does not fit.

## What failed

Reading the default of `lag` from the operator's expressions: DataFusion leaves it out of them.

Removing the fallback to DataFusion's operator: a later test found windows over 2,000,000 rows that failed although they fitted. The
fallback now checks the free memory of the process instead.

## Cost

Such results need four times their size in free memory.

## Tests

`test_window_function_stays_within_memory_limit`, `test_window_function_that_copies_one_large_value_stays_within_memory_limit`.
