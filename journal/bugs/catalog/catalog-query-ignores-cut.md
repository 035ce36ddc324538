# pg_dump wrote a state that never existed

Found by an independent, model-run test of clients and connectors.

## How it showed

During a migration from cents to euros, `pg_dump` succeeded with the new column type and the old values. A `RENAME` or
`DROP COLUMN` during a dump made it fail.

## Cause

Queries of `pg_catalog` described the newest catalog and fixed no cut, while rows were read at the cut. A name that the newest
catalog lacked was never looked up at the cut.

## Fix

In a transaction block, a catalog query fixes the cut and describes the catalog at that cut, with the transaction's own DDL. That
catalog is also the last source in which a statement looks for an unknown name.

A transaction that may write is exempt while its node has DDL that the cut would lack. Without that, pandas at a cut-off node did not
find such a table, and then failed to create it (`test_cut_off_node_accepts_an_append_to_a_table_that_it_has_created`).

## Cost

A connection without autocommit sees new tables in `pg_catalog` only in its next transaction, as under `REPEATABLE READ` in PostgreSQL.

## Tests

- `test_pg_dump_has_definitions_and_rows_of_one_cut`
- `test_pg_dump_has_rows_that_move_to_a_new_table`
- `test_transaction_reads_a_name_that_was_removed_after_its_cut`
