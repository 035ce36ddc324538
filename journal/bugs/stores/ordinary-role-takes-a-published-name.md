# An ordinary role's table can replace a renamed published table

## Found by

A reading of the code (by a model).

## Symptom

After a rename, any role that may create a table in the schema can take the published name. The stores then read its table.

## Cause

A publication has the table that bears the published name, so that it follows rotations.

## Why it is open

Requiring the same owner would send the sales to the archive if a job of another role rotates the table. `ALTER PUBLICATION` after the rename ends the exposure.

## Tests

`test_ordinary_role_does_not_replace_a_renamed_table`, an expected failure.
