# A node with a hung disk could not scan a replicated table

**Found by** an independent, model-run test of the core under faults.

**Symptom.** While the disk of a node hung, its scans of a `DISTRIBUTED REPLICATED` table failed with `58R01` for a session with a newer commit. Both other replicas were healthy.

**Cause.** The coordinator scans such a table itself, unless it has a backlog. A node that cannot write keeps its last durable frontier, in which it does not lag.

**Fix.** A node also avoids itself once a write of its frontier is 2 s overdue, or its disk counts as hung (`View::list_avoided_nodes`). The scan is then a task at another node.

**Cost.** Meanwhile the node runs only those tasks of its own queries that no other can.

[A later fix](replicated-table-at-a-failing-disk.md) covers a scan that starts in those 2 s, and one that meets a damaged page of the local copy.

**Test.** `test_node_with_a_hung_disk_scans_a_replicated_table` in `storage/test_hung_disks.py`.
