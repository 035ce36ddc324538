# Writes during an open TRUNCATE or DROP vanished without a conflict

Found by an independent, model-run test of writes through real clients.

## How it showed

A job repeated `BEGIN; INSERT INTO archive SELECT * FROM inbox; TRUNCATE inbox; COMMIT` while another role inserted at the same node.
Of 5,201 acknowledged rows, 1,203 were in neither table nor in `system.conflicts`. `DROP TABLE`, `DROP SCHEMA` and `DROP COLUMN` did the same.

## Cause

The rows that a removal "has seen" were the dependencies of its commit. Those order the commit, so they hold all earlier commits of
its origin and the writes of its pool up to `COMMIT`.

## Fix

Three new catalog entries (`DropGeneration`, `ReplaceGeneration`, `DropColumn`) store the cut of their statement. `change_catalog` adds it to
every entry, so no statement can omit it. Stored entries of the earlier kinds replay as before. No cut holds the rows of the transaction
itself, so its commit omits the writes to a generation that it has ended.

The read cut in the conflict rule of the commit was not used: a transaction can truncate before its first read, and the catalog does not store that rule.

## Cost

One version vector in each such entry. The peer protocol has version 4. A `TRUNCATE` beside writers at its own node lists the rows that
were not yet visible to it, as it did for other nodes.

## Tests

- `test_write_during_an_open_migration_is_stored_or_listed`
- `test_removal_lists_exactly_the_rows_that_it_has_not_read`
