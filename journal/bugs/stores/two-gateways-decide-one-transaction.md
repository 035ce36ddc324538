# Two gateways across a network partition decide one transaction differently

## Found by

The review of the manual's exceptions (by a model).

## Symptom

A store sends a transaction to a cut-off gateway, and then to another. If a client has deleted its row from a table with only inserts in between, the row returns as an `insert_after_delete` conflict. If only the second gateway has a `REVOKE`, the transaction is both applied and listed as rejected.

## Cause

Neither gateway can read the other's receipt. The [late batch](late-batch-applies-again.md) without a network partition is fixed.

## Fix

A gateway remembers the entries that it has applied until they are replicated. If it has lacked a majority meanwhile, it deletes their rejections after the heal. That costs one scan of the rejections
for each such connection. That list was only in memory, so the rejection stayed if the gateway restarted before the heal.

Each receipt now also names those entries, as ranges after the vector in `unreplicated_commits`, where earlier releases ignore them. A node that starts waits for a majority and for the replication of its log,
and deletes the rejections of all entries that a valid receipt names. That costs a few bytes for each receipt, and one confirmation and one join of the rejections at each start of a node in a cluster with stores.

The returning row has [its own entry](second-copy-restores-a-deleted-row.md), and so has the [order after the loss of a disk](order-after-an-old-disk.md).

## Tests

`test_transaction_is_not_both_applied_and_rejected`.
