# A value that was concurrent with DROP COLUMN and TRUNCATE was in no conflict

Found by an independent, model-run test of writes through real clients.

## How it showed

One side ran `ALTER TABLE items DROP COLUMN label; TRUNCATE items`, the other updated `label`. `system.conflicts` stayed empty.

## Cause

A `dropped_table` conflict omits dropped columns, and an ended generation had no `dropped_column` conflicts.

## Fix

An operation that is a `dropped_table` conflict is also a `dropped_column` conflict, with the values that the drop of their column has not seen.

## Cost

None. Conflicts are derived from the stored operations, so the earlier ones appear too.

## Tests

- `test_update_that_loses_to_ddl_is_listed`
