# Any role could put every node above its memory limit for good

## Symptom

Found by an independent, model-run test of access control and overload. Ninety comments of 2 MB on a temporary table left nodes of
256 MiB at 455 MiB, also after the table was dropped and the nodes restarted.

## Cause

The catalog keeps every entry in memory, and nothing limited their size.

## Fix

Large DDL fails with `54000` once the encoded entries exceed a share of the query memory: 1/8 for a role that can only create
temporary tables, 1/5 for other roles, and 1/4 for a superuser. Small changes, `DROP`, `TRUNCATE` and revocations always work ([grants](../catalog/grants-exceed-the-memory-limit.md) have their own limit), so
very many of them still grow the catalog. Limits of a quarter of these, without the exemptions, failed a later test: they ended all
DDL, and `REVOKE`, on a node that used a sixth of its memory.

The entries still are never removed. Reads at earlier cuts and the merging of concurrent DDL need them, and removing them needs a
new stored format. A limit for each entry alone would not help, since a role can repeat the statement.

A table that one transaction creates and drops, as with `ON COMMIT DROP`, now has no entries. Pruning the others was considered and not built. A node that was
cut off can write to a dropped table at any later time, and only the `DROP` entry makes that a conflict. Each replica also keeps the state of each dropped table, and
peers exchange the entries by commit. So a bound needs a checkpoint that all nodes have confirmed, in storage and in replication.

## Cost

A cluster that has created very many tables reaches the limit, and then needs a higher `memory_limit_mib`.

## Tests

`test_comments_on_dropped_table_do_not_exceed_memory_limit_after_restart`,
`test_role_that_fills_catalog_does_not_stop_ddl_of_others`.
`test_dropped_tables_do_not_count_towards_the_catalog_limit` is expected to fail for separate transactions.
