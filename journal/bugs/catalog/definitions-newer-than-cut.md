# A transaction combined new definitions with old rows

Found by an independent, model-run test of writes through real clients, and an independent, model-run test of dbt and other connectors.

## How it showed

After another transaction had reloaded or swapped a table, an open one read it as empty, read a copied column as NULL, or got `UPDATE 0` for a row that it had just selected.

## Cause

The check that restricts the catalog to the cut had four gaps. It compared with the token, which a write extends beyond the cut. It
skipped transactions with DDL of their own, and the read before a write by key. And it stopped at the first relation if that was new.

## Fix

`session/transaction_catalog.rs` compares every relation with the cut of the transaction, and applies its own DDL to the catalog at that cut.
A table that is newer than the cut is `42P01`. A statement that would combine a replaced table with its replacement is `40001`.

Resolving every write at the cut was rejected: after a swap, the write would go to the old table without a conflict, and a plain
`INSERT` after a reload would become a conflict. If the DDL is not readable at the node, a repetition would fail too, so the write is accepted then.

A model-run test of this fix found two more cases, which are now `40001` too: a transaction without a read whose inserts spanned a swap,
and one that wrote a column from after its cut and then copied the row without it. Their tests are in `catalog/test_concurrent_creations.py`.

## Cost

Such transactions must be repeated. A new table is no longer read as empty.

## Tests

- `test_transaction_that_has_written_does_not_see_half_of_a_migration`
- `test_update_by_key_in_a_transaction_is_not_lost_to_a_migration`
- `test_open_transaction_does_not_read_a_swapped_model_as_empty`
- `test_transaction_with_ddl_copies_the_rows_at_its_cut`
- `test_write_that_spans_a_table_and_its_replacement_fails`
