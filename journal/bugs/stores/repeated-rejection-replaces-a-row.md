# The SQL of a rejected transaction replaced a row

## Found by

An independent test of plain use (by a model).

## Symptom

An operator repeated a rejected `INSERT ... ON CONFLICT DO NOTHING`, which overwrote the head office's stock level.

## Cause

Each insert was written as a plain `INSERT`, which replaces rows when a superuser runs it.

## Fix

Each has `ON CONFLICT DO NOTHING`, because no insert of a store replaces a row. The manual now deletes a rejection by its key, after its statements have succeeded.

## Tests

`test_repeated_rejection_keeps_on_conflict_do_nothing`.
