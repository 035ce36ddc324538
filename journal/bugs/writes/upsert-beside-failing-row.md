# One new row of an upsert turned the increments of the others into assignments

## Found by

An independent, model-run test of clients.

## Symptom

`DO UPDATE` would have divided by zero for one new row of a statement. A concurrent upsert of another of its keys then lost its increment, without a conflict.

## Cause

One query computes the assignments of all new rows. After an error, each of them took its inserted values, which made it look like a resent insert.

## Fix

The statement bisects its new rows, at most 64 times. A row that fails, or is left in a failing group, is no longer taken for a resend, so a concurrent value is listed.

## Cost

Up to 128 more queries for a statement with an increment and such rows.

## Test

`test_upsert_increment_counts_beside_a_new_row_whose_assignment_would_fail`.
