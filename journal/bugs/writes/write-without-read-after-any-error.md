# Any error let a write proceed without its read

## Found by

An independent, model-run test of clients.

## Symptom

After an insert of millions of rows in the same transaction, `UPDATE` by key reported rows that did not exist, and an increment skipped its `CHECK`.

## Cause

Indexing the transaction's own writes failed with `53200`, and the read before a write took every error to mean that the rows were unreachable.

## Fix

Only `58R01` means that. Other errors fail the statement. The test of whether a sum reads its row had the same mistake, and now accepts only `42703`.

## Cost

Such a statement fails, as a `SELECT` in its place does.

## Tests

`test_write_by_key_after_a_large_insert_reports_its_row_count_or_fails`.
