# The gateway discarded a store's deletion that found no row

## Found by

Independent tests of stores and of plain use (by models).

## Symptom

The head office changed the key of a row that an offline store had deleted. The row stayed, without a conflict or a rejection.

## Cause

The gateway removed such a deletion, because it could hit another store's row that was not yet visible.

## Fix

It commits the deletion, and the conflict rule decides. The removal protected little, because an insert of the key in the same transaction defeated it.

## Tests

`test_deletion_of_moved_row_is_listed`, `test_store_delete_beside_a_key_change_is_listed`.
