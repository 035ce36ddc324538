# A batch that grew at the gateway blocked the outbox

## Found by

An independent test of stores (by a model).

## Symptom

After `ADD COLUMN` with a default of 1,900 bytes, each attempt to commit 100,000 short rows ran out of memory.

## Cause

A batch was one commit unless its edits required more, and the store always resent the same batch.

## Fix

The gateway halves a group after `53200` or `54000`. A single transaction is rejected with `54000` if it exceeds the limit of a commit, and is repeated if it only lacks memory that others hold.

## Tests

`test_backlog_arrives_after_column_with_long_default`, `test_transaction_that_outgrows_its_gateway_blocks_no_later_one`.
