# One hung disk stalled queries for 120 s

**Found by:** an independent, model-run test of replication under faults.

**Symptom.** After `fsfreeze` of one node's disk, a scan at a healthy node took 120 s. So did a pool's read at the frozen node.

**Cause.** A replica whose storage is busy may keep a read waiting for 120 s, and a hung disk looks busy. The node answers probes, and it
had more tasks than the budget of hedges.

**Fix.** A disk counts as hung once a write of the checkpoint or of a small commit has had no result for 5 s. Reads then end at their
ordinary timeout, and so move to another replica, if one is up.

**Cost.** If the disks of all three replicas stall for over 5 s, a query that waits for a commit fails with 58R01 instead of waiting. Disks
whose reads hang were not tested.

**Tests.** `test_query_at_a_healthy_node_avoids_a_replica_with_a_hung_disk`, `test_pool_reads_own_write_at_a_node_with_a_hung_disk`.
