# Replicas diverge after the expiry of an upsert

Found by an independent, model-run test of replication and storage.

**How it shows.** A table has a retention policy, and the key of an expired row is written again by
`INSERT ... ON CONFLICT DO UPDATE SET seen_at = now()`, with an older time in `VALUES`. One replica was down, or is refilled, and so never holds the
key's first row. Once the bound passes the inserted time, the digests differ and do not converge. If an earlier insert of a cut-off node
then arrives, the nodes return different rows for the key. This breaks `Convergence` and `ExactAnswers`.

**Cause**, by reading. `Table::find_erased_rows` (`storage/src/expiry/rows.rs`) takes an operation without the flag `replayed` for erased if
its row's time has expired. `classify_key` keeps the same upsert, because `ExpiryEntry::is_live` also counts its assigned time. The flag
depends on which erased operations a replica has once held, so only some replicas remove the upsert.

**Open.** Tests, in `test_upserts_and_clocks.py`: `test_replicas_converge_after_the_expiry_of_an_upsert` and
`test_nodes_return_equal_rows_after_the_expiry_of_an_upsert`.
