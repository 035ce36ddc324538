# A node with a hung disk could not follow DDL

**Found by** an independent, model-run test of the core under faults.

**Symptom.** A client alters a table at a healthy node, and queries it at a node whose disk hangs. The query fails with `58R01`, and one of `pg_class`
or `system.tables` has no response within 25 s. Without the DDL they succeed.

**Cause.** From reading: `Storage::merge_catalog_records` takes the lock of the writer, which the hung write holds. So the catalog of a peer cannot be
merged. `fetch_catalog_entries` in `postgres/src/system/remote.rs` awaits that merge without a timeout.

**Fix.** The fetched records need no disk, so they no longer take that lock. `PublishedState` adds them under a lock of its own, which no I/O holds. A writer that publishes a state from before
a fetch adds the fetched records to it first.

**Cost.** One uncontended lock for each new state.

**Test.** `test_query_at_a_node_with_a_hung_disk_follows_ddl` in `storage/test_hung_disks.py`.
