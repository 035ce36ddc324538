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
