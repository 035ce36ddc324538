# An expiry with a new bound and an old cut

**Found by** an independent, model-run test of storage.

**Symptom.** When the first node returned from an outage, it erased all rows of a table whose times the majority had raised twice a second. It also
erased rows by a policy that had been removed or lengthened while it was away. While any other node reconciled, an update 3 s before a row was due
did not keep the row.

**Cause.** A round took its policy and its seen commits from the node's stable frontier, which stands still while any node lags, and its bound from the
present time. Every write in between counted as late.

**Fix.** After it has read the clocks, the node asks each node that is not down for the commits in its log, mirrored ones included, and in its newest
frontier. All must answer, and a majority must have no sign of an old disk. The expiry is committed once the readable frontier holds those
commits, with the policy of that frontier. The node asks again if a node changes its state, or after a minute.

Rejected by reasoning:

| option | why not |
| --- | --- |
| Let a node that has just returned skip its rounds | The frontier of a healthy first node is old too while another lags. |
| Ask for the clock and the commits in one call | The majority's time can come from a late answer, and then follows the commits of an early one. |
| Wait for the stable frontier | One full disk would stop all expiry. |

**Cost.** One more call to all nodes for each expiry, which is later by the time that the slowest acknowledged commit takes to become visible. A commit
that cannot become visible, because it depends on one without a reachable copy, delays all expiries for as long. The peer protocol has a new request.

**Tests.** `test_return_of_the_first_node_keeps_refreshed_rows`, `test_return_of_the_first_node_applies_no_replaced_policy` and
`test_update_before_the_due_time_keeps_a_row_while_another_node_reconciles`.

A later model-run test noted that a rolling upgrade is a partition, in which the majority would expire rows that the other region refreshes. A node now commits
no expiry while the last packet of a member had another protocol version. `test_upgraded_majority_commits_no_expiry_before_the_last_node_is_upgraded` shows that.
While the majority runs the old release, [commits carry copies of their rows](../cluster/expiry-during-an-upgrade.md).
