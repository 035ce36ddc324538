# Nodes that were always a little late were never avoided

In [a run on 30 machines](../../design/speed-on-thirty-machines.md) (by a model), half of the tasks of a warm join ended after 39 ms, and the last after 130 ms. It was nearly always on one of the same four machines.

**Cause.** This follows from the scheduler's rules, and its model shows it. A hedge starts after 99 ms there, and needs another 39 ms, so it loses. Only a hedge that had won counted against a node. At most three of 30 nodes could be avoided too.

**Fix.** Each attempt that needs a hedge counts, and up to a sixth of the nodes are avoided. The standby has then not shown that it has the partial aggregates. So its attempt waits for their build as a hedge does,
and the late node gets the hedge. That does not count against the standby.

**Cost.** More standbys run two tasks of a short stage. A batch has one more byte for each task.

**Tests.** `node_that_needs_a_hedge_counts_as_late_although_it_ends_first` and `attempt_in_place_of_a_late_node_names_that_node` in the scheduler's tests. The gain was not measured on separate machines.
