# A batch that a stalled link delivered late applied again

## Found by

An independent test of stores (by a model).

## Symptom

The store had sent the batch to another gateway. After `VACUUM FULL` a payment existed twice, and after `TRUNCATE` or `DELETE` a sale returned.

## Cause

A connection read the receipts once, and again only after a copy of an editable table. Tables with only inserts have no stamps, and rely on equal rows.

## Fix

Each batch with entries reads the receipts. After a new generation of any writable table, that read includes the generation's creation, and so the receipts of all copied rows. A commit that comes more than 10 s after
the previous response first collects the commits of all reachable nodes, because the readable cut of a paused node is outdated.

A separate session does the read. In the committing one it would make each commit depend on the whole frontier. A deadline alone would not do, because a restarted store leaves its gateway at once,
and a refusal of slow commits would block a large transaction for good.

## Cost

One query of `rumordb_stores.receipts` for each batch with entries, so at most about one a second for a store without a backlog. A gateway that reaches no replica of that partition takes no batch.

## Tests

`test_delayed_batch_counts_once`, `test_delayed_batch_restores_no_removed_sale`.
