# One damaged bit in `local_copy.state` stopped an offline store

## Found by

An independent test of stores (by a model).

## Symptom

After a restart, each insert failed with `42P01`.

## Cause

Only that file had the published definitions.

## Fix

`local_copy.definitions` holds a second copy, which is written when they change. A read error of either file counts as damage.

## Tests

`test_offline_store_sells_with_damaged_state_file`.
