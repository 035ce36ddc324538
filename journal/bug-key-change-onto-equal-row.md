# A change of a key merged two rows without a conflict

## Found by

An independent, model-run test of clients.

## Symptom

`UPDATE stock SET store = 2 WHERE store = 1` left one of two rows and no conflict, if the row with the new key had the same other values. So did two concurrent changes to one key.

## Cause

The moved row was a plain insert, and replay takes the insert of an equal row for a resend.

## Fix

The moved row is the new operation `InsertMoved`, which lists any row that it replaces as `duplicate_key`. Stored commits replay as before. Reading the new key first
would not have covered concurrent changes.

## Cost

A new kind of stored operation, in peer protocol 5 and data directory version 3.

## Tests

`test_key_change_onto_an_existing_key_lists_the_replaced_row`, `test_concurrent_key_changes_onto_one_key_list_the_replaced_row`.
