# A returned dead node did not reach the cluster

**Found by.** An independent, model-run test of layout changes and lost disks.

**Symptom.** A dead node's disk started at another address, or in a local cluster after `heal`. It handed nothing over, and kept
acknowledging writes.

**Cause.** Members replied to its old address. `heal` did not clear the block list of a removed node.

**Fix.** A removed node is answered at the source of its last authenticated packet. A local removal clears its block list.

**Cost.** None.

**Test.** `test_dead_node_hands_over_its_log_from_another_address`, `test_heal_reconnects_a_local_node_that_was_removed_as_dead`.
