# The sealed commits on an intact disk never applied

**Found by.** An independent, model-run test of layout changes and lost disks.

**Symptom.** Three dead nodes returned one at a time. The import of the first sealed the log of the second, whose writes all became
`lost_commit`. The same happened to any log for which a session had waited.

**Cause.** A seal was final.

**Fix.** A seal has a revision, and the import of a dead node's origin raises the seal to the commits that the replicas now hold. They keep
their ids, so each counts once. Storage needs no change, because only cuts exclude void commits.

**Other attempts.** Not sealing until the operator gives the other node up was rejected by reasoning: it hides acknowledged writes for an
unlimited time, and does not help a log that a session has waited for.

**Cost.** A client that was told of the loss and has repeated an increment sees it count twice. Dependents are visible before the commits
that return. Stored frontiers use previously unused bits.

**Test.** `test_dead_nodes_that_return_one_at_a_time_keep_their_writes`; `void_commits_of_a_dead_node_apply_when_it_returns` in the
simulator.

**A second fix.** A model-run test of the first found that an upgrade alone applied the void commits which 629d09a had left in an importer's
log, after the operator had repeated them. A seal is now raised only while the dead node offers the commits, or by a member that starts on a
disk from before the seal. The tests are `test_upgrade_does_not_apply_a_lost_commit_that_was_repeated`, which needs `PREVIOUS_RUMORDB`, and
`test_disk_of_a_superseded_process_recovers_its_writes`.

**A third fix.** A model-run test of the operator's tools found that the commits which a dead node had only mirrored stayed void, if their writer was a member
with a new disk. An offer now raises the seal of any origin (`test_commits_that_a_returned_dead_node_mirrored_apply`).

**A fourth fix.** A model-run test under load found that a raised seal ended the nodes that had taken a dependent write. Their open origin had forgotten the void commit
as a slow dependency, but still inherited it, so the next commit broke an assertion. An origin now drops void commits from its dependencies when it learns of a seal
(`test_return_of_void_commits_ends_no_other_node`, `a_raised_seal_adds_no_dependency_to_an_open_origin`).
