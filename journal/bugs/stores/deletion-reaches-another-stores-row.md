# Open: a store's deletion can remove another store's concurrent row

## Found by

The review of the manual's exceptions (by a model).

## Symptom

Two stores insert one key across a network partition, and the one whose insert is skipped deletes it. The other's row is then a `concurrent_delete` conflict.

## Cause

The replay checks the store's column for updates and upserts, but not for deletions.

## The attempt

A build skipped the deletion of another store's row, as it skips an update. The test below passed, but `VACUUM` then made a row appear on three nodes, in this history:

1. Store 17 inserts a key. Across the network partition, a later insert of that key for store 18 is skipped.
2. Store 17 deletes its own row, so the table is empty.
3. The erasure removes the first insert. The second now applies, the deletion is skipped, and the row of store 18 is visible.

So a condition of a deletion must not depend on a write that it erases, and the owner of the row does. The second insert can also arrive after the erasure, when no replica can tell which came first.
The only rule that an erasure cannot change is that such a deletion undoes the writes that it has seen, and the replay then applies the others. That needs a replay which looks ahead, for summaries, older cuts and conflicts. It was not built.

## Other designs that fail

These follow from the code, and were not built.

- Skipping it only if it has seen no writer of the row makes the row depend on the list of writers. A key's summary keeps only a superset of those, so replicas could diverge.
- Erasing only the store's own writes would keep the values that other clients have written to a deleted row.

A primary key with the store's column avoids the case.

## Tests

Expected failures: `test_deletion_does_not_reach_a_concurrent_row_of_another_store`.
