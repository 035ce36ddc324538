# A transaction kept the catalog of its first DDL

Found by an independent, model-run test of writes through real clients, and one of access control.

## How it showed

After `CREATE TEMPORARY TABLE`, a transaction inserted into a table that had been truncated or swapped since. A former owner could still
drop a table, and `CREATE SCHEMA` made a role an owner of an existing schema.

## Cause

The first DDL statement copied the catalog, and only the names that a query read were compared with a newer one.

## Fix

Before each statement, the DDL of the transaction is applied again to the newest catalog, if that has changed. A catalog at an older cut has the
newest owners. `COMMIT` checks the new schemas once more.

That first version caused two bugs of its own. A stress test of concurrent reloads found that `TRUNCATE`, a swap by another
transaction, and `INSERT` appended the load to the swapped table. A review found that a slow swap could drop the table of a later
run, and give its name to a staging table that was already dropped. Both statements now fail with `40001`.

## Cost

One replay of its DDL for each change of the catalog during a transaction.

## Tests

- `test_insert_in_a_transaction_with_ddl_follows_the_ddl_in_its_cut`
- `test_former_owner_has_no_privileges_in_open_transaction`
- `test_create_schema_does_not_take_over_schema_that_exists_at_its_node`
- `test_commit_does_not_take_over_a_schema_of_another_role`
- `test_reload_does_not_append_to_the_table_of_a_concurrent_swap`
- `test_slow_swap_does_not_replace_a_table_by_a_dropped_one`
