# A load sent rows to the table that a lagging node still knew

## Found by

An independent, model-run test of the operator's tools.

## Symptom

A node missed another role's table swap, `TRUNCATE` or new default, and was still reconciling. `rumordb load` through a healthy node reported 600,000 rows, of which up to
289,262 were in the old table or had the old default.

## Cause

The loader reads `system.columns`, and passes its session token to the other nodes. A query of the catalog reads no cut, so that token did not cover the definition.

## Fix

After a query of `system.columns`, `SHOW rumordb.session_token` adds the node's readable cut. The first fix did so for `pg_catalog` too, which drivers query by themselves.
An independent, model-run test showed that such a session could then no longer read in a cut-off region.
A query of the table in the loader would need `SELECT`, and would fail in a partition.

## Cost

Such a token depends on that cut, as it does after any other query.

## Test

`test_load_uses_the_table_definition_of_the_node_in_its_dsn`.
