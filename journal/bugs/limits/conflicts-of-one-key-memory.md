# Reading the conflicts of one key ended all its replicas

## Symptom

Found by an independent, model-run test of access control and overload. After 200 inserts of one key with different values of 2
MB, `SELECT count(*) FROM system.conflicts` took each replica in turn past twice its memory limit.

## Cause

The conflicts of one key were passed on in groups of 1,024, whatever their size.

## Fix

They are passed on at 1 MiB.

## Cost

None.

## Tests

`test_reading_conflicts_of_one_key_stays_within_memory_limit`.
