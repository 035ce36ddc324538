# A parameter without a value took that of another assignment

## Found by

An independent, model-run review of error handling.

## Symptom

As a simple query, `UPDATE items SET price = $1, stock = abs(-4) WHERE id = 1` stored the price 4.

## Cause

Computed constants are appended to the arguments, in which `$1` was then found.

## Fix

A write with fewer arguments than parameters fails with `42P02` before it runs.

## Cost

None.

## Tests

`test_parameter_without_a_value_is_an_error`.
