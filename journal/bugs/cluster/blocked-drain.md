# Commands waited for a drain that could not proceed

**Found by.** An independent, model-run test of layout changes and lost disks.

**Symptom.** With four nodes, one draining and one dead, `remove-node` and `status --wait` never returned.

**Cause.** The draining node must stay as the third copy, and the commands waited for every role.

**Fix.** `remove-node --dead` returns with a warning. The other two fail, and say to add a node.

**Cost.** None.

**Test.** `test_dead_removal_returns_while_another_node_drains`.

**A full disk.** A model-run test of the operator's tools found that a node whose disk other nodes had filled could not be drained. The first phases waited for all its
replicas, which could take no more rows. They now wait only for those of the new layout (`test_node_with_a_full_disk_can_be_drained`). A full node that stays still blocks a change.
