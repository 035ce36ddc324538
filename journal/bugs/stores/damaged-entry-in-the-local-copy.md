# The local copy kept or omitted a damaged entry silently

## Found by

An independent test of stores (by a model). A review of the code (by a model) found the omission.

## Symptom

A sale stayed in the local copy for a day after the gateway had rejected its damaged entry. An entry that was damaged before the copy had it was missing without a message.

## Cause

The copy skipped each entry that it could not decode, also when it listed the keys to reset.

## Fix

A cut that covers a damaged entry causes a reload. Until the entry is released, the log and `system.outbox` name it. Failing the queries instead would stop an offline store's edits, for a transaction that the cluster will reject. Pending writes that fail or no longer fit are logged.

## Tests

`test_local_copy_omits_damaged_sale`, `test_store_reports_a_damaged_entry_that_its_copy_lacks`.
