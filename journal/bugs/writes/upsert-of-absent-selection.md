# An upsert of a key that was selected as absent replaced a row silently

## Found by

An independent, model-run test of clients.

## Symptom

A query found no row, another client inserted one, and an upsert overwrote it without a conflict, if its transaction also had an `ON CONFLICT DO NOTHING`.

## Cause

Such a commit compares the selected values with the current ones, and ignored rows that were inserted since. That is right for `UPDATE` and `DELETE`, which do not rely on absence.

## Fix

For an upsert, a new row counts as a changed value. This has no cost.

## Test

`test_upsert_of_a_key_that_was_selected_as_absent_lists_the_concurrent_row`.
