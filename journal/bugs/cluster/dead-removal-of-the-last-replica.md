# `remove-node --dead` gave up the last complete replica

**Found by.** An independent test of membership, repair and the loss of a region (by a model).

**Symptom.** The third replica of some partitions had missed 1,000 rows. The other two were removed as dead without an error, if one of them had a single unreplicated commit. `count(*)` then returned 0.

**Cause.** The check excused every node that lagged in a frontier entry whose last commit was unreplicated. An entry does not tell whether a node lacks only that commit or all earlier ones too.

**Fix.** If such an entry decides the request, all reachable nodes report what their replicas hold of its origin, and what they know to be replicated. A replica is complete only if it has all of the latter.
The knowledge of the asked node alone is not enough, because it may be the one that was down.

**Cost.** Such a removal takes one round trip for each of those origins.

**Test.** `test_dead_removal_is_refused_for_the_last_complete_replica`, and the simulator's `a_dead_removal_gives_up_only_unreplicated_commits`.
