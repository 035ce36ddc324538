# When an empty catalog counts

**Problem.** Two of three machines are replaced, with their key directories, while the third is cut off. They listed no tables and accepted DDL.
They have the same files, and get the same messages, as two nodes of a new cluster whose third has not started, so no rule serves both
([the earlier attempts](../bugs/cluster/empty-catalog-of-a-replaced-majority.md)).

| option | result |
| --- | --- |
| A reachable majority counts | A replaced majority answers wrongly. |
| The same, unless a marker file beside the keys says that there was a catalog | It closed replaced disks, and not replaced machines. Deleted. |
| Every member must have answered | Always right, but one faulty machine stops a new cluster. |
| That, or an operator says that the cluster is new | Chosen. The operator has the one fact that the nodes lack. |

**How the bootstrap is recorded.** `CALL rumordb.bootstrap()` commits a catalog entry without effect. The catalog is then not empty, so no second state is
needed: the fact is durable, reaches the other nodes, and ends with the disks. A flag in memory would be lost at a restart and would have to be set at every node. The
call also ends the node's wait for the other replicas, so such a cluster now answers queries too. Before, it took only DDL and writes until its last node had started.
The call fails if the node knows of any commit.

**A restart before the first DDL.** The first version required the answers in each process. An upgraded node cannot talk to the older ones, so it refused all DDL
in a cluster without tables, and seven upgrade tests failed. A node that restarted during a network partition did the same.

| option | result |
| --- | --- |
| A directory counts once its node has been ready (`is_established`) | Among nine nodes, replaced ones become ready without the survivor, so their restart would bring the wrong answer back. |
| A file in the data directory records that all members have answered while no commit was known | Chosen. It ends with the disk, unlike the marker beside the keys. |

A directory of an earlier release has no such file. It gets one at the upgrade if it is established and the key directory lacks `cluster_has_catalog`, which is when 0.2.0
trusted it. That refuses replaced disks, and replaced machines that never became ready. A replaced machine that became ready under 0.2.0 has the files of a new cluster's node.
A copy of a directory from before the first DDL counts as any other old disk does: its answers have a notice.

**Cost.** A node needs one answer of every member before the cluster's first DDL. A statement waits up to 30 s for their answers while none is down, and 5 s otherwise.

**What stays.** An outdated `node.toml` whose nodes have all been replaced looks new, as does a bootstrap during an outage.

**Tests.** `cluster/test_bootstrap.py` and `cluster/test_lost_disks.py`. The former replaces a test that expected DDL to succeed at two of three new nodes without any command.
