# An upsert beside a `TRUNCATE` is listed without its assigned values (open)

## Found by

An independent, model-run test of clients.

## Symptom

The `dropped_table` conflict has the row of `VALUES`, although the statement had updated an existing row to another value.

## Cause

`from_ignored_operation` lists one value for each column, and the dropped table no longer shows whether the key had a row.

## Options

Neither was built. Listing the assignments instead would hide the inserted values in the other case. An exact fix stores in the operation which branch the statement took.

## Test

`test_write_beside_a_truncate_is_listed_with_its_assigned_value[upsert]`, an expected failure.
