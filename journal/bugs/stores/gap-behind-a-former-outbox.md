# A restored cluster listed no gap for a store whose disk was replaced

## Found by

An independent test of stores (by a model).

## Symptom

A sale that was forwarded after the backup is missing, and `system.store_rejections` has no row for it.

## Cause

A new outbox starts at sequence 1, and the gateway compares with the largest sequence of all receipts, also those of the former outbox.

## Fix

The store keeps the boot of its last removed entry in `outbox/released_entry`, and sends it in an optional last field of its first batch. The gateway compares only with the receipts of that boot.
If it has none, the gap starts after the highest earlier receipt, and the rejection says that a replaced disk can make it longer. The first version named no start then, so any restart since the backup reported all sales as missing (`stores/test_gap_after_store_restart.py`). The newest boot cannot stand for the outbox, because a boot without sales has the sequence 0 and would report a false gap.

It costs one fsync for each removal of files. A store or a gateway of 465115b8 compares with all receipts.

## Tests

`stores/test_gaps_after_a_new_disk.py`.
