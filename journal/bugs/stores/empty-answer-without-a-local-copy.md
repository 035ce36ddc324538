# A store without its local copy answered from empty tables

## Found by

An independent test of stores (by a model).

## Symptom

After `INSERT ... ON CONFLICT DO NOTHING`, the queries of the same transaction returned no rows instead of `55000`.

## Cause

The insert must work without a copy, so its lookup fixed a cut of the empty tables. Later queries checked for a copy only if the transaction had no cut.

## Fix

They check whether the transaction has a snapshot of the copy. A cut without one serves no query.

## Tests

`test_store_without_copy_fails_query_after_do_nothing`.
