# An index and a table kept one name after a heal

Found by an independent, model-run test of backups.

## How it showed

After `CREATE INDEX x` and a concurrent `CREATE TABLE x`, no backup could be restored: `relation "x" already exists`.

## Cause

Statements treat the names of indexes and relations as one namespace, but the merge had two.

## Fix

While a relation has its name, the index is called `<name>_conflict_<id>` and is a `duplicate_table` conflict. `DROP INDEX` accepts that name.

## Cost

None.

## Tests

- `test_index_loses_its_name_to_a_concurrent_table`
- `test_backup_after_concurrent_ddl_restores`
