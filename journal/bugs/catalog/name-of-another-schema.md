# A role could take a name in a schema that it cannot use

## Symptom

Found by an independent, model-run test of access control and overload, as a lead. `CREATE TABLE "finance.b"` in `public` took the
full name of `finance.b`, and a superuser's `CREATE TABLE IF NOT EXISTS finance.b` then reported success without a table.

## Cause

Full names join the schema and the name with a period, and are unique.

## Fix

Only a superuser can create a name that starts with that of another schema and a period. If the holder of a full name is in
another schema, `IF NOT EXISTS` fails too. Quoting the parts of full names would change stored definitions.

## Cost

None.

## Tests

`test_role_cannot_take_name_in_another_schema`.
