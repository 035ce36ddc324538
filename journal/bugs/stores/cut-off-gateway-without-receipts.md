# A cut-off gateway takes no sale without a replica of the store's receipts

## Found by

An independent test of stores (by a model).

## Symptom

On five nodes, a cut-off gateway takes no batch. The previous release took batches for about 15 s, until the store reconnected. Nothing is lost, and the tills keep selling.

## Cause

Each batch reads the receipts, so that a late one has no effect.

## Why it is open

Skipping the read would let late batches apply twice again. Skipping it only if it fails helps until the store reconnects, which it does after 20 s without replication. A new connection would then have to resend
blindly, and each second copy can [restore a deleted row](two-gateways-decide-one-transaction.md). The waiting sales are safe in the outbox, so that trade was rejected. Replicated receipts would need a migration, and would send each store's receipts to all nodes.

## Tests

`test_cut_off_gateway_takes_a_sale[5]`, an expected failure.
