# ROLLBACK TO did not undo ON COMMIT DROP

Found by an independent, model-run test of writes through real clients.

## How it showed

A later temporary table with the same definition was dropped at `COMMIT`, with its rows.

## Cause

A savepoint did not record the tables to drop, and the equal table had the same id.

## Fix

A savepoint records and restores them.

## Cost

None.

## Tests

- `test_rolled_back_on_commit_drop_has_no_effect`
