# Two gateways across a network partition decide one transaction differently (partly fixed)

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

The returning row is open.

## Designs for the rest

None of these was built.

- Stamps on all tables fix the first case. They raise the cluster's CPU time for a sale from 20 to 50 µs, rule out bulk blocks, and add a history to each key of the largest table. Granting `DELETE` does that for one table.
- Skipping a resent insert after an unseen deletion would also skip a first copy, because the second gateway cannot know whether the first has committed.
- Delaying a rejection until the first gateway answers lets one failed node hold back all later sales of the store.
- Skipping an insert that equals a concurrently deleted row needs that row in the key's state. An erasure removes it, so the replay would then show the row again.
- Stamps only while a gateway lacks a majority miss the seconds before it detects that, whose sales are always resent. No erasure removes a stamp, so they would also keep the keys of erased sales.

Later transactions also show before earlier ones after the loss of a gateway's disk, until the store has resent those. The only copy of the earlier ones in the cluster is then destroyed.

## Tests

`test_transaction_is_not_both_applied_and_rejected`. `test_second_copy_restores_no_deleted_sale` is an expected failure.
