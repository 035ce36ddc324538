# A restored cluster lists no gap for a store whose disk was replaced

## Found by

An independent test of stores (by a model).

## Symptom

A sale that was forwarded after the backup is missing, and `system.store_rejections` has no row for it.

## Cause

A new outbox starts at sequence 1, and the gateway compares with the largest sequence of all receipts, also those of the former outbox.

## Why it is open

No receipt names its outbox. The newest boot cannot stand for it, because a boot without sales has the sequence 0 and would report a false gap. The store would have to send the boot of its last released entry.

## Tests

`test_restored_cluster_lists_the_gap_of_a_store[new_disk]`, an expected failure.
