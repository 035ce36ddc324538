# An insert undid a deletion at a node with a slow clock

**Found by** a model's reading of the fix for fast clocks, and then reproduced on three nodes.

**Symptom.** A node's clock is 60 s behind, and the cluster has been idle for 12 s. A `DELETE` there is followed at once by an `INSERT` of the same key at another node, which has not seen it.
The row exists, and no conflict is listed.

**Cause**, by reading. An insert counts as having seen each deletion whose timestamp is over 10 s older. The timestamp of a slow node follows the last commit that it has seen, so in an idle cluster it is that old from the start.

**Fix.** If the clocks of more than half of the nodes are over 5 s ahead of its own, a node takes the time that they have all reached (`estimate_commit_time`). An estimate is never too high, so a
correct clock among correct ones is not affected. During an outage, commits already followed the fastest clock.
If exactly half of the clocks are behind, as one of two, the other nodes count their own as fast (`estimate_clock_lead`), and so take no recent deletion for an old one.

**Cost.** If most clocks are ahead, the timestamps follow them even if their nodes take no write.

**Open.** A node has no estimates until a peer has answered after its start. This was reproduced with a restart behind a partition. No fix was tried.

**Test.** `test_insert_over_a_deletion_at_a_slow_clock_is_listed` in `consistency/test_clocks.py`. `test_insert_over_a_deletion_at_a_slow_clock_without_peers_is_listed[clock_behind]` is expected to fail.

**Later.** [The cluster clock](../../design/cluster-clock.md) replaced the estimates, and closed what is open above.
