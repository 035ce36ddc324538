# A node on an empty disk took its catalog for the database's

**Found by:** an independent, model-run test of the operator's tools.

**Symptom.** At such a node without a peer, pg_dump wrote a dump without tables and exited 0. An application's `CREATE TABLE IF NOT EXISTS` succeeded,
and after the heal its empty table could take the name of the live one.

**Cause.** A fetch of the catalog that no peer answered counted as done. Only a failed name lookup checked for the recovery.

**Fix.** Until the node is ready or has fetched a catalog, DDL and queries of the tables in `pg_catalog` fail with `58R01`. A first version failed only when all
peers were `down`, and missed the first seconds. The statement now waits up to 5 s while a peer may answer. The next version refused DDL in a new cluster
with one node that had never started, as an independent, model-run test noted. So an empty catalog counts if a majority of the nodes is reachable.

**Cost.** Such a node refuses DDL in a partition. It cannot know whether the name exists. Writes to tables that a token describes are still accepted.

**Test.** `test_isolated_node_does_not_take_its_empty_catalog_for_the_database`.
