# A zeroed last file of the outbox lost its sales without a report

## Found by

An independent test of stores (by a model).

## Symptom

No rejection and no error named the sales.

## Cause

Zeros at the end of the outbox count as an unacknowledged write.

## Fix

If `local_copy.applied` names an entry of a last file that has none, the entries up to it are rejected with `XX001`. The copy applies entries at each query, and every few seconds while the store is offline.

Knowing of later entries needs [a write to a second file](missing-last-outbox-file.md) before each acknowledgement.

## Tests

`test_sale_in_a_zeroed_last_file_is_rejected`.
