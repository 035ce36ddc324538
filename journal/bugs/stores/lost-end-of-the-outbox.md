# The lost end of the last outbox file was not reported

## Found by

A test of the fix for [a zeroed last file](zeroed-last-outbox-file.md) (by a model).

## Symptom

If the last file kept its first entries but lost later ones, or was missing, no rejection named the lost sales.

## Cause

The start compared `local_copy.applied` only with a last file that had no entry.

## Fix

The start also compares it with the last file that has entries. A restored outbox looks the same, so the store discards its local copy, as it does after any other restore of the outbox.
The cluster rejects the lost entries with `XX001` unless it has them already.

A missing last file has [a fix of its own](missing-last-outbox-file.md).

A range of lost entries first got one rejection, without a count. A batch now has an empty entry for each missing sequence (`stores/test_lost_outbox_entry_count.py`).
So the start of a gap must be exact: `outbox/released_entry` names the last removed entry, or the loss of the only file would list all sales that the store has ever forwarded (`removed_entries_do_not_count_as_lost`).

## Tests

`test_sale_at_the_lost_end_of_the_outbox_is_rejected` and `test_forwarded_sale_at_the_lost_end_of_the_outbox_is_not_rejected`.
