# An offline store failed all queries after an edit of wide rows

## Found by

An independent test of stores (by a model).

## Symptom

After an acknowledged update of 200 rows of 100 kB, or two inserts of 10 MB, each query failed with `54000` until the link returned.

## Cause

The local copy divided the outbox into commits by the number of operations. A pending edit also stores the whole confirmed row.

## Fix

It divides by bytes, and reads as many keys at once as the size of the previous rows allows. A till's commit fails with `54000` if one edit and its confirmed row exceed a commit.

## Tests

`test_offline_store_answers_after_edit_of_wide_rows`, `test_offline_store_answers_after_inserts_of_large_rows`.
