# A session token silently omitted DDL

Found by an independent, model-run test of writes through real clients, and an independent, model-run test of dbt and other connectors.

## How it showed

Behind a partition, `pg_views`, `pg_indexes` and `pg_roles` lacked the objects of the token. A table that the session had created and
dropped, and then created again behind the partition, vanished at the heal.

## Cause

To bound its size, a token omits those entries. The receiver could not tell, and derived the id of the dropped table again.

## Fix

A token keeps the last 16 dropped tables that were the last to have a name, and marks the last omitted entry of each origin. While its node
lacks a marked entry, `CREATE TABLE` takes a random id, and catalog queries and the DDL that builds on such entries fail with `58R01`.

That first version failed every catalog query, so after an unrelated `CREATE VIEW` a cut-off node refused SQLAlchemy and asyncpg, as a
model-run test of the fix showed. A token now carries recent views and indexes, and only the catalog tables that list the omitted kind of
object fail. The others get a notice.

Failing whenever the node lacks any commit of the token was rejected: drivers query the catalog before they write.

## Cost

Longer tokens while a node is unreachable. Earlier releases do not accept a token with the new entries.

## Tests

- `test_table_created_after_its_drop_survives_the_heal`
- `test_table_survives_if_the_token_omits_the_drop_of_an_equal_one`
- `test_catalog_query_reflects_the_ddl_of_its_token_or_fails`
