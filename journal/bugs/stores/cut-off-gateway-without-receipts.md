# A cut-off gateway takes no sale without a replica of the store's receipts

## Found by

An independent test of stores (by a model).

## Symptom

On five nodes, a cut-off gateway takes no batch. The previous release took batches for about 15 s, until the store reconnected. Nothing is lost, and the tills keep selling.

## Cause

Each batch reads the receipts, so that a late one has no effect.

## Why it is open

Skipping the read would let late batches apply twice again.

A build ignored only a failure of that read on an established connection. The test below passed. But of 40 sales in one minute the gateway took 13, because the store reconnects after 20 s without replication.
Until then it also stays at that gateway, although it may reach a healthy one. The attempt was dropped.

A new connection would have to commit all unreleased entries without their receipts, at each reconnection. A [deleted row](second-copy-restores-a-deleted-row.md) would no longer return, but a table copy has its rows
without stamps and generated keys, so a payment could [count twice](late-batch-applies-again.md). The waiting sales are safe in the outbox, so that trade was rejected. Replicated receipts would need a migration, and would send each store's receipts to all nodes.

## Tests

`test_cut_off_gateway_takes_a_sale[5]`, an expected failure.
