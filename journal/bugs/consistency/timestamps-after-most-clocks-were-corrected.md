# The fast clocks of most nodes move the timestamps ahead without a write at those nodes

**Found by** an independent, model-run test of 9a9ecf8c, which causes it. It is the cost of [the fix for slow clocks](deletion-at-a-slow-clock.md).

**Symptom.** Two of three nodes are a day ahead, and only the third takes a write. After their correction, a write without a token loses to an earlier one of its client across a partition. A conflict lists it.

**Cause**, by reading. `estimate_commit_time` takes the median of the clocks, and timestamps never decrease.

**Open, not tried.** We kept the median, because without it an insert undoes a deletion without a conflict.

**Test.** `test_writes_of_a_client_keep_their_order_after_most_clocks_were_corrected` in `consistency/test_clocks.py`.

**Later.** [The cluster clock](../../design/cluster-clock.md) replaced the estimates, and closed what is open above.
