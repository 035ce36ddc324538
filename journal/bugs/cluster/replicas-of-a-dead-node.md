# The replicas of a dead node were never read

**Found by.** An independent, model-run test of layout changes and lost disks.

**Symptom.** `--dead` removed the only replicas with some rows: the third lagged or was empty, both were cut off together, or two commands
ran at once. The disks returned and reported that they could be erased. The rows stayed missing, in one case silently.

**Cause.** Only the log was imported, and it releases a commit once two replicas hold it. The check of `--dead` counted any remaining
replica.

**Fix.** `--dead` does not count a replica that is recovering or has a backlog. A dead node offers its replicas too, and has its frontier
published. It reports completion only once two replicas of each partition hold all that it has.

**Other attempts.** The first pulls used the bulk lane, whose calls a member cannot make to a removed node.

**Cost.** `--dead` of two replicas of a partition is refused while the third catches up.

**Test.** `test_dead_removal_keeps_the_last_complete_replica`, `test_returned_dead_nodes_hand_over_commits_that_only_their_replicas_hold`,
`test_concurrent_dead_removals_keep_one_replica`.

**A second fix.** A model-run test of the first found `--dead` refused for good when the backlog was a commit that only the dead logs held.
Such unreleased commits no longer count. The test is `test_dead_nodes_can_be_removed_after_a_partial_commit`.
