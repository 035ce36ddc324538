# `set_config` refused an undeclared parameter

## Symptom

Found by an independent, model-run test of drivers. `set_config(name, $1, false)` and `pg_cancel_backend($1)` failed with 0A000.

## Cause

Planning removes these calls before binding, but the inference of parameter types did not.

## Fix

The inference replaces them with casts of their arguments.

## Cost

None.

## Tests

`test_set_config_accepts_an_undeclared_parameter`.
