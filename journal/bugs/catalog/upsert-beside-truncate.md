# An upsert beside a `TRUNCATE` was listed without its assigned values

## Found by

An independent, model-run test of clients.

## Symptom

The `dropped_table` conflict had the row of `VALUES`, although the statement had updated an existing row to another value.

## Cause

`from_ignored_operation` lists one value for each column, and the dropped table no longer shows whether the key had a row.

## Fix

An upsert [stores its branch](../writes/unlisted-upsert-values.md). One that has found a row is listed with its assignments, as an `UPDATE` is, also as
`lost_commit`. One that could not read is listed with its row, and with a second conflict, `missing_row`, if its assignments have other values.

## Cost

That of the branch.

## Tests

`test_write_beside_a_truncate_is_listed_with_its_assigned_value`, `test_upserts_beside_a_truncate_are_listed_with_the_values_of_their_branch`.
