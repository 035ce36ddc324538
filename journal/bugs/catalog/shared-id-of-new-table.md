# A transaction ignored what had happened to a table equal to its own new one

Found by an independent, model-run test of the fix in [frozen-transaction-catalog.md](frozen-transaction-catalog.md).

## How it showed

A transaction had created a table, and another client committed an equal one. The transaction then read the rows of that table
after its `DROP`, kept access after its owner had changed, or swapped it in although it was dropped, which left no table.

## Cause

Equal statements share one id. To keep the new table usable, the transaction's catalog forgot all committed entries of that id,
while its reads and its commit still used the id.

## Fix

The catalog forgets only the generation of an equal concurrent load. If the table has been dropped or has another name, the
next DDL statement or `COMMIT` fails with `40001`.

## Cost

Such a transaction must be repeated.

## Tests

`test_table_exists_after_overlapping_swaps`, `test_new_table_lacks_the_rows_of_a_dropped_equal_table` and
`test_former_owner_gains_no_access_through_an_equal_uncommitted_table`.
