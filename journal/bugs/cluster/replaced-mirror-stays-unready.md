# `/ready` of a replaced disk stayed 503 for a whole partition

**Found by.** An independent, model-run test of [an earlier fix](ready-before-second-copy.md).

**Symptom.** A commit waited for a dependency at a cut-off node. No replaced disk became ready until the heal.

**Cause.** An unpublished commit survives only in logs, and nothing replaced the copy that the lost disk had mirrored. The first fix ignored that, lost commits, and was undone.

**Fix.** The replies to the greeting name the commits in each log. While a reachable node reports a stall, the new disk fetches the unpublished batches that only one log has,
and stores them as a mirror does. It is ready once each such commit is in two logs and in its own replicas.

**Cost.** Two new peer messages. The new disk's log holds those batches until they are replicated.

**Limit.** If the replaced disk is the writer's, that node still recovers until the heal: it cannot show its clients their own writes. Its 503 is true.

**Tests.** `test_replaced_disk_is_ready_while_a_commit_waits_for_a_cut_off_node`, `a_replaced_mirror_is_ready_once_it_has_copied_the_stalled_commits`.
`test_sequential_disk_replacements_lose_no_commit` now gets as far as its second replacement.
