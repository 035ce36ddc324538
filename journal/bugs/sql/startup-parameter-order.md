# `options` overrode the start-up parameter `TimeZone`

## Symptom

Found by an independent, model-run test of drivers. A client that sent both had another time zone than on PostgreSQL.

## Cause

The settings of `options` were applied last.

## Fix

They are applied first.

## Cost

None.

## Tests

`test_startup_parameter_overrides_options`.
