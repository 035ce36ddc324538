# A lost update was not listed after the connection's own computed write

## Found by

An independent, model-run test of clients.

## Symptom

A connection selected a balance, ran `SET balance = greatest(balance - 1, 0)` or a floating-point increment, and later set a constant. Another client's write in between was in no conflict.

## Cause

Only after an exact increment did the session treat the value as unknown to its client.

## Fix

The session remembers such assignments, applies them to the selected row, and compares the result with the current row. A computed write can itself include another client's
write, so its commit first makes the same comparison, and is remembered only if its row had not changed. Deciding that for a whole table listed the
connection's own values, as an independent, model-run test of the fix showed.

## Cost

A computed write of a selected row reads it twice more. Beyond 16 such assignments of one row, or 256 bytes in one, the value counts as known, as before.
The other rows of its commit are [judged at their own cut](false-conflicts-beside-a-lost-update.md).

## Test

`test_lost_update_is_listed_after_an_own_computed_write`. The last step of `sequential_writes_of_one_pool_record_no_conflict` was this very sequence, and expected no conflict. It now expects the lost value.
