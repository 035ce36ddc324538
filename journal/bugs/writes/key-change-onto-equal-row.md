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

## An equal insert after the change, and two equal changes

An independent, model-run test of recent fixes found that an equal `INSERT` which followed a concurrent key change still merged the two rows without a conflict, and
that two equal changes of one row listed a false `duplicate_key`. The replay did not know where the current row came from.

`InsertMoved` now stores its old key, and the state of the new key keeps that while the row exists. An equal insert is then a
`duplicate_key`, and a concurrent `DO NOTHING` a `skipped_insert`. A first version listed only concurrent inserts, and missed one whose transaction commits after the
change is visible. So loading an export over its own table also lists the rows whose keys were changed. An equal row from the same old key is not. The cost is one more key for each moved row, in the formats of
[the upsert's branch](unlisted-upsert-values.md). Earlier changes replay as before.

Tests: `test_key_change_beside_an_equal_insert_is_listed`, `test_equal_key_changes_of_one_row_are_no_duplicate_key`, and the last two of `writes/test_upsert_conflicts.py`.
