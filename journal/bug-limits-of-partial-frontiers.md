# Limits of partial frontiers

**Found by.** An independent, model-run test of [partial frontiers](bug-interrupted-reconciliation.md). In each case, a node has failed with a backlog just after a heal.

## Fixed: the time in a notice was later than a missing write

**Symptom.** A node restarted with a hidden write, and took a visible one 25 s later. After a restart of a second node, its notice named a time 10 s after the hidden write.

**Cause.** A restarted node estimates the time from the writer's last readable commit, which a partial frontier advances. The writer reports a stall only for the origins of its current boot.

**Fix.** If an origin has unreadable commits and ends over 2 s before that last commit, the estimate starts from the origin's last readable commit, or from 1970 without one.
To do so for every origin with unreadable commits would turn ordinary staleness into such early times, which the conflict rule also uses.

**Limit.** By reasoning, the time can still be too late if the origin had hidden commits for over 15 s before the restart, and no later write of its node is readable.

**Cost.** One more pass over the node's entries for each estimate.

**Test.** `test_notice_time_precedes_a_missing_write`.

## Open: writes that stay hidden until the failed node returns or is removed

No fix was attempted for either.

| case | cause | a fix needs |
| --- | --- | --- |
| `test_continuous_writes_become_visible[pool-fault]` | The commits of a pool without a token alternate between two nodes. A round resolves one dependency, so the requirements reach `MAX_REQUIREMENT_COUNT`. The joined ones then wait for each other. | An exchange of requirements, so that a node can add the commits of several nodes at once. A higher limit only delays the freeze. |
| `test_writes_become_visible_after_a_restart_of_their_node[fault]` | The requirements are only in memory. The client's later writes depend on the hidden one. | Requirements that are rebuilt from the log. |
