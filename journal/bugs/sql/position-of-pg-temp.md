# The position of pg_temp in search_path was ignored

Found by an independent, model-run test of writes through real clients.

## How it showed

With `search_path = public, pg_temp`, an `INSERT` went to the temporary table and was gone with the connection.

## Cause

The temporary schema was always searched first.

## Fix

The search path records the index of `pg_temp`. If it is first, `CREATE` makes a temporary object, as in PostgreSQL.

## Cost

None.

## Tests

- `test_insert_follows_the_position_of_pg_temp_in_search_path`
