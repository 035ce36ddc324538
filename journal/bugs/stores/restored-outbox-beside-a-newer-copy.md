# The local copy ignored edits after a restore of only the outbox

## Found by

An independent test of stores (by a model).

## Symptom

An `UPDATE` reported one row, and the next query showed the old value.

## Cause

The restored outbox reused sequences, which the pending rows of the local copy already had.

## Fix

`local_copy.applied` names the boot and the sequence of the last applied entry. A start discards the copy if the outbox lacks that entry. The file needs no fsync, because an earlier value discards no intact copy.

## Tests

`test_store_reads_edit_after_restore_of_outbox`.
