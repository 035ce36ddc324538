# A second drain took 11 s to reach other nodes

**Found by.** The simulator, in seed 1023191978. A model's review found that the check had been changed instead.

**Status.** Not reproduced. In an idle cluster of 12 nodes, six drains that left the rank of the state unchanged reached all nodes in 120 to 180 ms.
Answering an older state of equal rank with the newer one saved at most 60 ms, and was undone. The simulated operator again asks only one node, so a
recurrence fails the random runs. Two drains on different sides of a partition are both accepted, and the second waits.

**Test.** `a_drain_reaches_all_nodes_of_an_idle_cluster_at_once` asserts a bound of 1 s.
