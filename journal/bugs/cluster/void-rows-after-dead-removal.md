# Removing dead nodes lost the `lost_commit` conflicts

Found by an independent, model-run test of the operator's tools.

## How it showed

`remove-node --dead` returned while the new replicas lacked the rows of void commits. After the three replicas of a partition had been
removed in turn, `system.conflicts` had none of its 58 `lost_commit` rows.

## Cause

A new replica copies a frontier, and no frontier has void commits. A running node hands them over before it drops its replica, but a dead
one cannot. Only the comparison of idle replicas copied them, at least 15 s later.

## Fix

A node confirms the phase `dropping` only when the other replicas of its partitions hold its void commits. It asks them with the messages of a
handover, so they pull what they lack. Unpublished commits of removed nodes count too, because their seal may come later.

The alternative was that each new replica asks its sources, as a node does after a boot. It was rejected because every layout change
would send those messages, and would have to wait for each source.

## Cost

Without void commits, none. With them, the phase takes at least one more round trip, and 0.5 s more if a replica must pull. No format changes.

## Test

`test_lost_commit_conflicts_survive_the_removal_of_dead_nodes`
