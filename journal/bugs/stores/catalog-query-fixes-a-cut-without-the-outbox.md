# A till's transaction missed acknowledged writes after a catalog query

## Found by

An independent test of stores (by a model).

## Symptom

After `BEGIN` and a query of `pg_catalog`, which drivers send by themselves, a till read none of the writes of the last 2 s. A read and a write in that transaction overwrote a decrement without a conflict.

## Cause

The catalog query fixed a cut without applying the outbox, because it named no table. A later edit then replaced that cut, so the transaction read two.

## Fix

Every read at a store takes its cut from the local copy, with or without tables. The snapshot and the cut are set together, and the edit's special case is gone.

## Cost

A catalog query in a transaction block applies the outbox first.

## Tests

`test_transaction_after_catalog_query_reads_acknowledged_sales`, `test_read_and_write_after_catalog_query_lose_no_decrement`.
