# A hung disk or a pause of the copying node turned inserts into conflicts

**Found by** an independent test of the fixes of table copies (by a model).

**Symptom.** A node was paused or cut off, or its disk hung, after the last check of an `ALTER TABLE ... SET NOT NULL`. An `INSERT` at another node waited for the fence and was acknowledged.
When the node resumed, the `ALTER TABLE` succeeded, and the row became a `dropped_table` conflict.

**Causes.** The end of a fence did not end the commit behind it.

1. A batch that was still queued or in transit reached a mirror after the fence had ended, and an isolated node acknowledged it alone.
2. Behind a hung disk, the batch was at its mirror. But `fetch_acknowledged_commits` omitted it, and the mirror did not publish it, because the node answered that it pushed the origin itself.
3. The fence of a staged first load was never renewed, so it was neither checked before the commit nor stored. A review had suspected that.

**Fix.** The rule is that a copy applies only if another node stores its commit while that node has the fence.

- The commit has the id of its fence, and a batch of its own. A mirror refuses it unless it admits that id. The remote mirror gets it only after the near one.
- A node that gives up on the holder first revokes the fence at all nodes. No renewal reverses that. Only then does it ask who has the commit.
- After a refusal, or without a mirror, the holder abandons the commit and its origin, and returns `40003`. For the others that equals a crash, which was already solved.
- The holder leaves the commit to its mirror if it has abandoned it, or if its disk hangs or fails. The other nodes wait for that commit.
- The holder renews the lease every 2.5 s while its commit waits, unless its disk hangs. Otherwise a commit that queues for 10 s behind a load would now fail.
- A staged first load renews its fence too. A network partition must not refuse it, so an isolated node still acknowledges it.

The rule replaces the repeated renewal, which only narrowed the window and had no test.

**What failed.**

| attempt | result |
| --- | --- |
| A first load commits alone after one wait without a mirror. | Its test lost the row. The deadline of the search expired during the pause, so the resumed node isolated itself before it read the refusal. A fenced batch now waits twice. |
| A deadline in the queue of the writer, by reasoning. | It misses a batch in transit. A large one is fetched by its mirror, so it stays at a paused node. |
| The abandoned origin is closed as after a restart, by reasoning. | `Recovery::check_disk` would take the mirror's commit as a sign of an old disk. The origin stays open, and only gets no further commit. |

**What remains, and why no fix exists.** A network partition can separate a node from a mirror that has just stored the copy. That node gets the same messages as in an execution in which no mirror has it.
It must accept writes in both, so in the first either those or the acknowledged copy lose. The writes are listed. A mirror whose own log write takes over 2 s beside the holder's fault is the same case.

**Cost.** A copy can fail with `40003`, where it used to succeed and could lose writes. Its remote copy starts one round trip within the region later. Peer protocol 9 has two more messages.

**Tests.** `catalog/test_hung_disk_during_copy.py`, the tests of unsent commits in `catalog/test_crash_during_copy.py`, and `fenced_commits.rs` of the simulator.
`test_copy_that_takes_longer_than_its_lease_commits` fails without the periodic renewal. The simulator's random runs also passed once with a fence on every seventh commit, a fifth of which were refused.
