# An ambiguous `SET id = id` was accepted

## Symptom

Found by an independent, model-run test of recent fixes. `UPDATE items SET id = id FROM corrections` succeeded although both tables have `id`. PostgreSQL returns `42702`. No release had the bug.

## Cause

The planner dropped the assignment of a key to itself before the binder could resolve the name.

## Fix

In a statement with other tables, the planner drops it only if the name is qualified.

## Cost

With `FROM` or in `ON CONFLICT DO UPDATE`, an unqualified `SET id = id` counts as a change of the key. `SET id = items.id` does not.

## Tests

`test_update_refuses_an_ambiguous_source_column`.
