# A majority of replaced disks took itself for a new cluster

**Found by:** an independent, model-run test of the fix in [empty-catalog-of-a-replaced-disk.md](empty-catalog-of-a-replaced-disk.md).

**Symptom.** Two of three nodes started on empty disks while the third was cut off. They listed no tables, and accepted DDL.

**Cause.** An empty catalog counted if a majority was reachable, so that a new cluster works before its last node has started. It also counted at a ready node,
and a node is ready if all replicas of its partitions are empty. The disks and messages are the same in both situations.

**Fix.** Once its catalog has an entry, a node writes the file `cluster_has_catalog` beside its keys. With that file, an empty catalog counts only after every member has answered.

**What stays.** A replaced machine has no such file either, so it is in the state of a new one. Waiting for all members in every case would close that, but one
faulty machine would then stop the first DDL of a new cluster. No rule can serve both: the two new machines have the same files, and get the same messages, as two nodes of
a new cluster whose third has not started. While such a node is not ready, its DDL and catalog queries have a notice.

**Cost.** After all disks are erased on purpose, DDL waits for all nodes, unless the file is removed.

**Test.** `test_replaced_majority_does_not_answer_from_its_empty_catalog`, whose case `machines` is expected to fail.

**Later.** [The bootstrap](../../design/bootstrap.md) replaced the file, and closed that case.
