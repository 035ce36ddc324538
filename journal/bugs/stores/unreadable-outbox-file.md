# A read error in one outbox file stopped a store

## Found by

An independent test of the system's assumptions (by a model).

## Symptom

With `EIO` from one file, the store forwarded no later sale, and did not start again.

## Cause

The outbox read whole files, and returned their errors.

## Fix

It reads the intact blocks, as the commit log does. The others are filled with `0xff`, because zeros count as an unacknowledged write, and the gateway lists them with `XX001`.

The same holds for a missing file, and for a first file of zeros, whose entries counted as released. A damaged `outbox/identity` is written again, and a copy with a checksum tells a damaged digit from another store.

## Tests

`test_store_starts_with_an_unreadable_outbox_file`, `test_offline_store_sells_with_any_one_damaged_file`, `zeroed_first_file_yields_a_damaged_entry`.
