# One till's edit destroyed another till's concurrent insert

## Found by

An independent test of stores (by a model).

## Symptom

If both transactions travelled in one batch, the inserted values were in no table and no conflict. In two batches they were listed.

## Cause

The operations of one commit count as having seen each other. The gateway started a new commit before an overwrite of an unseen edit, but not of an unseen insert, whose entry names no key columns.

## Fix

It takes the key columns from the batch's edits with the same target. An insert with another definition of the table counts as a write of all keys. An upsert that found no row counts as an overwrite, also if it only increments.

## Tests

`test_upsert_lists_concurrent_insert_of_another_till`, `test_edit_lists_concurrent_insert_of_another_till`.
