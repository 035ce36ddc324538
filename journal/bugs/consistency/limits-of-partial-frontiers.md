# Limits of partial frontiers

**Found by.** An independent, model-run test of [partial frontiers](interrupted-reconciliation.md). In each case, a node has failed with a backlog just after a heal.

## Fixed: the time in a notice was later than a missing write

**Symptom.** A node restarted with a hidden write, and took a visible one 25 s later. After a restart of a second node, its notice named a time 10 s after the hidden write.

**Cause.** A restarted node estimates the time from the writer's last readable commit, which a partial frontier advances. The writer reports a stall only for the origins of its current boot.

**Fix.** If an origin has unreadable commits and ends over 2 s before that last commit, the estimate starts from the origin's last readable commit, or from 1970 without one.
To do so for every origin with unreadable commits would turn ordinary staleness into such early times, which the conflict rule also uses.

**Limit.** By reasoning, the time can still be too late if the origin had hidden commits for over 15 s before the restart, and no later write of its node is readable.

**Cost.** One more pass over the node's entries for each estimate.

**Test.** `test_notice_time_precedes_a_missing_write`.

## Fixed: writes stayed hidden until the failed node returned

| case | cause | fix |
| --- | --- | --- |
| `test_continuous_writes_become_visible[pool-fault]` | The commits of a pool without a token alternate between two nodes. A round resolved one dependency, so the requirements reached `MAX_REQUIREMENT_COUNT`. The joined ones then waited for each other. | A node adds its commit together with all its dependencies, if the replicas can read them. That is a cut unless one of them is deferred, so `PartialFrontier` also names the commits that are not. |
| `test_writes_become_visible_after_a_restart_of_their_node`, `test_last_write_before_a_restart_becomes_visible` | The requirements were only in memory. | They are rebuilt from the log, which keeps an own commit until it is readable, for at most 30 s. |

**Cost.** One more version vector in `PartialFrontier` (peer protocol 6). After a heal, a node's log keeps its commits up to 30 s longer.

**Tests.** Those above, and `dependent_commit_does_not_reveal_a_deferred_one_before_the_writes_that_it_follows` in the simulator.

**Limits**, by reasoning. A deferred commit still waits for a readable whole frontier. So do the last commits of a node that stays down, and those of an origin
whose earlier commits were hidden for over 15 s before a restart.

`test_last_write_of_a_second_failed_node_is_visible_beside_an_unreachable_backlog` is an expected failure.
