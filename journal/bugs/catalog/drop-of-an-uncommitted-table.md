# A transaction that created and dropped a table dropped that of another client

Found by an independent, model-run test of the fixes of DDL.

## How it showed

A transaction ran `CREATE TABLE returns`. Another client committed an equal table and a row. The transaction dropped its table, and the
other client's table and row were gone without a conflict. `TRUNCATE`, `DROP COLUMN`, `DROP INDEX` and `DROP SCHEMA` of a new object did the
same, and a query of the new table returned the other client's rows.

## Cause

Equal statements create one object. The `DROP` named that object, and its cut held the other client's commit.

## Fix

- The commit omits each table, view, index and schema that the transaction has both created and dropped, with its grants and rows. `ON COMMIT DROP`
  now precedes the commit, so it has no entries either.
- A table that is created without `IF NOT EXISTS` has a private generation until the commit, so the transaction reads only its own rows in it.
  With the omission alone, a job would have copied the other client's staged rows and also left them in place.
- A `TRUNCATE` or `DROP COLUMN` of such a table, and the `DROP COLUMN` of a new column, have an empty cut. So another client's values are conflicts.

After `IF NOT EXISTS`, the transaction uses a table that another commits in its cut, and its `DROP` then applies to that table.

An independent, model-run test of this fix found a lost update. The private generation hid another client's row from an upsert, although the cut of
the commit held that row, so the upsert overwrote it without a conflict. If its cut has another's creation of the table, the commit now reads the keys that it
writes. It fails with `40001` if one has a row or cannot be read, and without that read if it has bulk blocks. PostgreSQL fails one of the two as well.
Failing without any read also refused writes of other keys.

## Cost

A second resolution of the transaction's catalog for each `CREATE TABLE`. No format changes.

## Tests

`test_drop_of_an_uncommitted_table_keeps_or_lists_the_row_of_an_equal_one`, `test_transaction_neither_reads_nor_removes_the_rows_of_an_equal_table`
and `test_transaction_does_not_discard_an_equal_column_index_or_schema`. For the hidden row,
`test_write_to_a_new_table_does_not_overwrite_a_hidden_row_of_an_equal_one` and `test_new_table_merges_with_an_equal_one_outside_the_cut`.
