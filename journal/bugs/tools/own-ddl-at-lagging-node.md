# A client missed its own DDL at a node that was catching up

Found by an independent, model-run test of writes through real clients, and an independent, model-run test of dbt and other connectors.

## How it showed

A pool truncated a table at one node, and its next `INSERT` at a returning node went to the ended generation. After a heal,
`pg_tables` lacked the tables of the last dbt run, so the next run built its snapshot again.

## Cause

A write that reads nothing was planned before the client's writes were known. DDL and catalog queries waited 0.5 s, merged the catalog of
any peer, and continued whether or not that had the DDL.

## Fix

`session/missing_ddl.rs` joins the client's writes before the first write of a transaction. For the commits of the token that no local
replica holds, it fetches the catalog entries from the nodes of those commits, or from replicas if they are published. The reply says which commits it
covers. A statement that reads does the same for the readable frontier. If nobody answers, the statement continues with a notice.

Waiting for the replica was rejected, because a write must not wait for a backlog. A check only at nodes that lag was rejected too:
a `TRUNCATE` with a large reload is acknowledged before a healthy node has it.

The first version still missed the DDL at a node on an old disk. Its read plan has no replicas, and it has lost its own commits too.
A session at a node that is not ready therefore first fetches the catalog of a peer.

## Cost

A client without a token that writes at several nodes pays one more round trip for a transaction while its last write elsewhere has
not arrived, and a second one in a transaction block. A node that lags pays one for a write that reads. Neither was measured.
At a node that is not ready, the first write of a session waits up to 3 s for a peer's catalog.

## Tests

- `test_insert_follows_the_ddl_of_its_client_at_a_node_that_catches_up`
- `test_statement_reflects_the_clients_table_after_a_heal`
- `test_dbt_table_model_is_not_doubled_after_a_heal`
- `test_dbt_snapshot_has_one_current_row_for_each_key_after_a_heal`
- `test_insert_follows_the_ddl_of_its_client_at_a_node_on_an_old_disk`
