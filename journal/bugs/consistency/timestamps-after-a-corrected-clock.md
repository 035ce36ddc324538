# Stopping a node with a fast clock moves all timestamps ahead

**Found by** an independent, model-run test of recent fixes.

**How it shows.** A node's clock is a day ahead, and the node takes no write. It is stopped, corrected and started, while another node takes one write. All clocks are now right, but in a later partition:

- a client without a token updates a row on each side, and the earlier update wins. A conflict lists the later one;
- the notice of a restarted node names a time after a missing write.

**Cause**, by reading. Since 0b2b3710, each commit during an outage takes `estimate_latest_time` (`writer.rs`), which includes the stopped node. Timestamps never decrease, so they count commits until the clocks
reach them. A deferred commit then gets no lead from any clock, and `View::find_completeness_time` takes such a timestamp for a time. Before that commit, only a write at the fast node raised the timestamps.

**Fix.** Commits do not follow the clock of a node whose process has ended and whose machine refuses connections. It takes no write behind a partition. No cost.

**Still open.** A machine that is shut down or has lost power looks like one behind a partition, so its fast clock counts. A write at a node with a fast clock has the same effect, as in every release.
We kept 0b2b3710, because the bugs before it included a deletion that was undone without a conflict.

**Tried in 9a9ecf8c, and undone.** Each attempt passed its cases, and an independent, model-run test then found the regressions.

| attempt | cases | regression |
| --- | --- | --- |
| If the only node that is down is over 2 minutes ahead, only the clients that write there follow its clock. | `power_loss` | [An insert undid a deletion without a conflict](deletion-beside-a-cut-off-fast-clock.md). A client's first write at that node, or [its first for 30 s](idle-client-at-a-cut-off-fast-clock.md), beat its later write on the other side. |
| A node whose process has ended stays excluded until it reports a time. | `shutdown` | If the node restarted behind a partition, even only 60 s ahead, a client's write there beat its later write on the other side. |

To exclude only stopped nodes that are over 2 minutes ahead was considered, and not built. By reasoning, the clients of one side would again follow different clocks, which is what lost the deletion.

| rejected by reasoning | why |
| --- | --- |
| A node with a fast clock takes the median of its estimates | The estimates are too low after a pause of the node, so correct clocks would give old timestamps. |
| Timestamps that are ahead advance with the monotonic clock | A restarted node would be behind the others, and its deletions would count as old. |

**Tests.** `test_writes_of_a_client_keep_their_order_after_a_clock_was_corrected`, `test_notice_time_precedes_a_missing_write_after_a_clock_was_corrected`,
`test_write_follows_that_of_its_client_at_a_cut_off_node_with_a_fast_clock`, `test_write_follows_that_of_its_client_at_a_fast_node_that_restarts_behind_a_partition`.
The cases `shutdown`, `power_loss`, `write` and `two_silent_nodes` are expected failures.

**Later.** [The cluster clock](../../design/cluster-clock.md) replaced the estimates, and closed what is open above.
