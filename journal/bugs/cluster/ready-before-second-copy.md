# `/ready` preceded the second copy

**Found by.** An independent, model-run test of layout changes and lost disks.

**Symptom.** Replacing two disks in turn, each after `/ready`, lost acknowledged commits. A rolling restart of two nodes failed queries.

**Cause.** A starting node waited for the published commits and its own, but not for those that only the logs of other nodes held.

**Fix.** Each reply to a greeting names the last commits in the sender's log. `/ready` waits until the replicas hold those of all reachable
nodes, or with an intact disk for at most 60 s. Statements do not wait for that.

**Cost.** `/ready` follows a start later, by the time to publish those commits or to detect a silent node.

**Test.** `test_replacing_each_disk_after_ready_keeps_an_acknowledged_update`, `test_rolling_restart_of_two_nodes_fails_no_query`.

**A second fix.** A model-run test of the first found that a refill omitted void commits, so that replacing three disks erased `lost_commit`
conflicts. The replies now name those too, and `/ready` waits until they are pulled
(`test_replacing_each_disk_after_ready_keeps_lost_commits`). An intact disk no longer waits for stalled commits that its replicas hold. A
replaced one does, for as long as they are stalled, because it may have been their mirror.

**A third fix, undone.** That keeps `/ready` at 503 for a whole partition. The fix counted a stalled commit as replicated once all reachable replicas held it. A
model-run test then lost such commits by replacing the mirror's disk and then the writer's: an unpublished commit survives only in a log
(`test_sequential_disk_replacements_lose_no_commit`). So the 503 was true. [The next fix](replaced-mirror-stays-unready.md) first copies the stalled batches into the log of the new disk.
