# Stopping a node with a fast clock moves all timestamps ahead

**Found by** an independent, model-run test of recent fixes.

**How it shows.** A node's clock is a day ahead, and the node takes no write. It is stopped, corrected and started, while another node takes one write. All clocks are now right, but in a later partition:

- a client without a token updates a row on each side, and the earlier update wins. A conflict lists the later one;
- the notice of a restarted node names a time after a missing write.

**Cause**, by reading. Since 0b2b3710, each commit during an outage takes `estimate_latest_time` (`writer.rs`), which includes the stopped node. Timestamps never decrease, so they count commits until the clocks
reach them. A deferred commit then gets no lead from any clock, and `View::find_completeness_time` takes such a timestamp for a time. Before that commit, only a write at the fast node raised the timestamps.

**Fix.** Commits do not follow the clock of a node whose process has ended and whose machine refuses connections. It takes no write behind a partition. No cost.

**Second fix.** A machine that was shut down stopped refusing connections, and its clock counted again. A node whose process has ended now stays excluded until it reports a time.
After a power loss no node sees the exit. But no commit is deferred for the only node that is down, so if its clock is over 2 minutes ahead, only the clients that write there follow it.

**Cost.** A client's first write at such a node, during its isolation, beats the client's later write on the other side, and a conflict lists that. Commit 629d09a did the same, and
the promises require a token there. No reachable node can tell that case from the power loss. The same holds for a stopped node that restarts behind a partition with its clock still ahead.

**Still open.** A write at a node with a fast clock raises the timestamps, as in every release. So does an outage of that node together with another, and a lead of up to 2 minutes.

| rejected by reasoning | why |
| --- | --- |
| A node with a fast clock takes the median of its estimates | The estimates are too low after a pause of the node, so correct clocks would give old timestamps. |
| Timestamps that are ahead advance with the monotonic clock | A restarted node would be behind the others, and its deletions would count as old. |

**Tests.** `test_writes_of_a_client_keep_their_order_after_a_clock_was_corrected`, `test_notice_time_precedes_a_missing_write_after_a_clock_was_corrected`,
`test_write_follows_that_of_its_client_at_a_cut_off_node_with_a_fast_clock`. The cases `write`, `two_silent_nodes` and `first_write` are expected failures.
