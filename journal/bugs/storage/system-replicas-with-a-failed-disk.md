# One failed disk made system.replicas fail at all nodes

**Found by:** an independent, model-run test of replication under faults.

**Symptom.** The query failed with XX001 while one node's disk returned `EIO`.

**Cause.** The error of one replica's summary became the query's.

**Fix.** An unreadable replica is omitted, like an unreachable one.

**Tests.** `test_system_replicas_lists_the_healthy_nodes_while_one_disk_returns_errors`.
