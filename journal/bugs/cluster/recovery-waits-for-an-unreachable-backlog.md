# A replaced disk recovers for as long as a backlog is unreachable

**Open.** No code has changed.

**Found by** an independent, model-run test of the cluster, as a lead.

**Symptom.** n2 takes 10 MB during a partition, and [is killed just after the heal](../consistency/interrupted-reconciliation.md). Then the disk of n0 is replaced. n0 stays `recovering`,
its `/ready` is 503 and its queries fail with `58R01`, while n1 answers them. That ends once n2 restarts, also on an empty disk, or is removed as dead.

**Cause.** A recovery ends when the local replicas hold the newest frontier that the node has found. That has the backlog, which only n2 holds.

**Is the wait needed?** By reasoning, for the queries: the lost disk may have held the backlog and shown it to clients without a token, and the node has forgotten which.
If it was the second copy, the 503 is also true, because those commits now have one. In the test it was neither, but the node cannot tell:
its confirmation of a commit need not have reached n1 before the disk was lost.

| rejected by reasoning | why |
| --- | --- |
| End the recovery once the replicas hold what the reachable peers hold | The node retains only the newest frontier, which no reachable replica can read. It would report ready, and still fail its queries. |
| Adopt the readable frontier of a peer | It needs a new message and a notice for the reads that go back. It also changes when `/ready` lets the next disk be replaced, and [such a change](ready-before-second-copy.md) has lost commits. It lowers the stable frontier, which is the newest one during a recovery, so directory entries that became dormant meanwhile would hide writes. And the retained frontiers of the peers can count the lost disk as a holder of a part of the backlog, so their queries would fail once the node is up. |
| Stay `recovering`, and coordinate queries at the readable frontier of a peer, as with an earlier frontier | Name resolution, transactions and the token for the forgotten clients all use the newest frontier while the node is not ready. This is the fix left to try. |

**Tests.** `test_replaced_node_answers_while_a_backlog_is_unreachable` is an expected failure. `test_recovery_ends_once_the_node_with_the_backlog_is_back_or_removed` covers the three ways to end the wait.
