# Concurrent upserts of a new key lost increments

## Found by

Independent, model-run tests of clients and of storage.

## Symptom

With `DO UPDATE SET total = t.total + EXCLUDED.total, highest = greatest(...)`, or with a `WHERE`, two statements that both found no row counted once. If their rows
were equal there was no conflict. An isolated node refused `SET amount = coalesce(EXCLUDED.amount, 0)`.

## Cause

For a key without a row, such a statement wrote a plain insert. That replaces a concurrent row, or counts as its resend.

## Fix

It writes an upsert, whose assignments a second query computes without the row. Increments keep their amounts, a value that reads the row becomes the inserted one, and a
condition that reads the row is evaluated for the inserted one. (A first version took it as true, and so counted a resent, guarded increment twice. It also stored NULL for
a subquery of the row.) Without an increment such a condition counts as true. If a condition is false, the row is inserted only if absent. So the read is required only if something reads the row.

PostgreSQL does not evaluate the assignments of a new row, so their errors must not fail the statement. After one, the statement's new rows assign their inserted
values instead, except for increments by a literal, a parameter or a column of `EXCLUDED`.

## Cost

One more query without tables for such a statement.

## Tests

`test_concurrent_upsert_increments_of_a_new_key_all_count`, `test_upsert_of_a_new_key_keeps_a_concurrent_increment`.

## Equal rows still counted as a resend

Two independent, model-run tests, of clients and of the core, found that `SET hits = coalesce(t.hits, 0) + 1` on a new key counted once, without a
conflict. The fix above assigns the inserted value, and an upsert that assigns an equal row's own values is that row's resend.

The statement now also computes its assignments for an equal row. If they would change it or fail, they are stored as `SetInserted`, which is never a resend. So
`greatest(t.x, EXCLUDED.x)` can still be resent without a conflict. Storing the computed value instead needs no new format, but invents values: `t.log || EXCLUDED.log`
would store `bb` over a concurrent `a`. The cost is one more query without tables, and a new kind of stored assignment. Earlier commits replay as before.

Test: `test_equal_upserts_of_a_new_key_conflict_unless_they_are_idempotent`.
