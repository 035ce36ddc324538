# Two gateways across a network partition decide one transaction differently (partly fixed)

## Found by

The review of the manual's exceptions (by a model).

## Symptom

A store sends a transaction to a cut-off gateway, and then to another. If a client has deleted its row from a table with only inserts in between, the row returns as an `insert_after_delete` conflict. If only the second gateway has a `REVOKE`, the transaction is both applied and listed as rejected.

## Cause

Neither gateway can read the other's receipt. The [late batch](late-batch-applies-again.md) without a network partition is fixed.

## Fix

A gateway remembers the entries that it has applied until they are replicated. If it has lacked a majority meanwhile, it deletes their rejections after the heal. That costs one scan of the rejections
for each such connection. The list is in memory, so the rejection stays if the gateway restarts before the heal. The returning row is open.

## Designs for the rest

None of these was built.

- Stamps on all tables fix the first case. They raise the cluster's CPU time for a sale from 20 to 50 µs, rule out bulk blocks, and add a history to each key of the largest table. Granting `DELETE` does that for one table.
- Skipping a resent insert after an unseen deletion would also skip a first copy, because the second gateway cannot know whether the first has committed.
- Delaying a rejection until the first gateway answers lets one failed node hold back all later sales of the store.
- A correction that survives a restart needs the first sequence of each receipt and the connection of each rejection, which are new columns of stored tables.

Later transactions also show before earlier ones after the loss of a gateway's disk, until the store has resent those. The only copy of the earlier ones in the cluster is then destroyed.

## Tests

`test_transaction_is_not_both_applied_and_rejected`. Its case `restart` and `test_second_copy_restores_no_deleted_sale` are expected failures.
