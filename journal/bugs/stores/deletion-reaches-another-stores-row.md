# Open: a store's deletion can remove another store's concurrent row

## Found by

The review of the manual's exceptions (by a model).

## Symptom

Two stores insert one key across a network partition, and the one whose insert is skipped deletes it. The other's row is then a `concurrent_delete` conflict.

## Cause

The replay checks the store's column for updates and upserts, but not for deletions.

## Designs that fail

These follow from the code, and were not built.

- The same check for deletions breaks erasure. A deletion erases the writes that it has seen, on the premise that they no longer affect a row. A skipped deletion can have seen an update that applies to the other store's row, so an erasure would change a visible row.
- Skipping it only if it has seen no writer of the row makes the row depend on the list of writers. A key's summary keeps only a superset of those, so replicas could diverge.
- Erasing only the store's own writes would keep the values that other clients have written to a deleted row.

A fix needs an erasure that knows which deletions have applied. A primary key with the store's column avoids the case.

## Tests

Expected failures: `test_deletion_does_not_reach_a_concurrent_row_of_another_store`.
