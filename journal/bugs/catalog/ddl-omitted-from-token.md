# A session token silently omitted DDL

Found by an independent, model-run test of writes through real clients, and an independent, model-run test of dbt and other connectors.

## How it showed

Behind a partition, `pg_views`, `pg_indexes` and `pg_roles` lacked the objects of the token. A table that the session had created and
dropped, and then created again behind the partition, vanished at the heal.

## Cause

To bound its size, a token omits those entries. The receiver could not tell, and derived the id of the dropped table again.

## Fix

A token carries the latest 32 KiB of entries on views, indexes, comments and dropped tables, as much on privileges, and as much on roles, without password verifiers.
It marks the last omitted entry of each origin. While its node lacks a marked entry, each catalog query that depends on that kind of entry fails with `58R01`.
The exception is a driver's query of types, which joins `pg_range`: no DDL creates a type, and asyncpg sends it before a write.

The `DROP` of a table counts among them also if another has taken its name. Without it, a node that had the `CREATE` listed that table as `<name>_conflict_<id>`.

Two earlier versions were wrong. The first carried none of these entries and failed every catalog query, so after an unrelated `CREATE VIEW` a cut-off node
refused SQLAlchemy and asyncpg. The second failed only `pg_views` and the like, so `pg_class` omitted views and grants with a notice. It also refused `GRANT`,
`CREATE ROLE`, `CREATE INDEX` and `DROP VIEW`, as a model-run check of recorded histories showed. These are now accepted:

| statement | how it follows an omitted entry |
| --- | --- |
| `CREATE TABLE`, `CREATE VIEW` | it takes a random id |
| `CREATE INDEX`, `DROP INDEX` | its version is the timestamp of the token |
| `GRANT` | a new kind of entry names the omitted commits, and overrides their revocations |

A statement still fails if it needs the id of an object that may be omitted: an unknown view or index, also after `OR REPLACE`, or `ON ALL TABLES`.

An independent, model-run test of this fix showed that a known role is not safe either. Omitted entries had dropped and created it again, so a `REVOKE` or
`DROP ROLE` named the former id and had no effect. The creations, drops and passwords of roles now have their own 32 KiB, so grants do not displace them.
If one of them is omitted, each statement that names a role fails with `58R01`. Carrying all of them would leave the token without a bound.

A model's reading of the code found two more refusals. `DROP`, `TRUNCATE` and `DROP COLUMN` required a replica with all commits of the token, only to check
for DDL that the token carries anyway. And a role could not use the schema that it had just created. The token's privileges now count for a schema
that the node lacks. They count for nothing else, or a saved token would restore a revoked privilege at a cut-off node.

Failing whenever the node lacks any commit of the token was rejected: drivers query the catalog before they write.

## Cost

Longer tokens while a node is unreachable. Earlier releases do not accept a token with the new entries.

The same test found two costs. The first remains, with an expected failure.

- DDL depends on the commits of its token, and a write on the DDL of its table. So after a `TRUNCATE` or `DROP COLUMN` with a token from the other side, a
  local client that writes that table cannot read until the heal, as after `ADD COLUMN` in earlier releases. Without the first dependency the DDL could be
  visible before its client's earlier writes. Without the second, the local rows would go to the truncated generation. Refusing the DDL, as
  before, would let a partition refuse a write. A query of another table could use a cut without the local write, but clients verify
  that `rumordb.last_cut` holds their commits, and a token does not say which tables they wrote.
- A session that inherits a commit from the other side in this way lacks its DDL, so its `DROP` and `TRUNCATE` failed with `58R01`. That is [fixed](../consistency/drop-after-an-inherited-commit.md).

## Tests

- `test_table_created_after_its_drop_survives_the_heal`
- `test_table_survives_if_the_token_omits_the_drop_of_an_equal_one`
- `test_catalog_query_reflects_the_ddl_of_its_token_or_fails`
- `consistency/test_token_ddl.py`
