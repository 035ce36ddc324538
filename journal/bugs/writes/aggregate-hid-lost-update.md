# A `count(*)` between a query and a write hid a lost update

## Found by

An independent, model-run test of the fixes in [unlisted-lost-update.md](unlisted-lost-update.md).

## Symptom

A connection selected a quantity, another changed it, and the first ran `SELECT count(*)` on the table and then overwrote the quantity. No conflict listed the lost value.

## Cause

Each scan replaced the earlier queries of its table as the source of a write, although an aggregate shows the client no row.

## Fix

A query whose plan aggregates all its inputs is the source only of rows that no other query has selected.

We considered the same for scans with a filter, which may omit the row too. On a pooled connection, an old lookup would then be the source of a write that follows a
search by name, which lists false conflicts in plain use. Recording the returned keys fails where the query does not return the key. Such a scan still counts for every row.

## Cost

A write that is computed from an aggregate is listed if its connection had selected the row before another changed it.

## Test

`test_aggregate_does_not_replace_the_source_of_a_write`.
