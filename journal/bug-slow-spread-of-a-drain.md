# A second drain took 11 s to reach other nodes

**Found by.** The simulator, in seed 1023191978. A model's review found that the check had been changed instead.

**Cause.** A drain that chooses no new layout leaves the rank of the state unchanged. A node that heard of it by gossip sent its own, older state,
and got no answer. So the drain spread only with the idle exchanges that the other nodes began.

**Fix.** A node answers a state from which it learns nothing with its own. The simulated operator again asks one node.

**Cost.** One more message for each such exchange. Two drains on different sides of a partition are still both accepted, and the second waits.

**Test.** `a_drain_reaches_all_nodes_of_an_idle_cluster_at_once`.
