# Stopping a node with a fast clock moves all timestamps ahead

**Found by** an independent, model-run test of recent fixes.

**How it shows.** A node's clock is a day ahead, and the node takes no write. It is stopped, corrected and started, while another node takes one write. All clocks are now right, but in a later partition:

- a client without a token updates a row on each side, and the earlier update wins. A conflict lists the later one;
- the notice of a restarted node names a time after a missing write.

**Cause**, by reading. Since 0b2b3710, each commit during an outage takes `estimate_latest_time` (`writer.rs`), which includes the stopped node. Timestamps never decrease, so they count commits until the clocks
reach them. A deferred commit then gets no lead from any clock, and `View::find_completeness_time` takes such a timestamp for a time. Before that commit, only a write at the fast node raised the timestamps.

**Fix.** Commits do not follow the clock of a node whose process has ended and whose machine refuses connections. It takes no write behind a partition. No cost.

**Still open.** A machine that is shut down looks like one behind a partition, so its fast clock still counts. A write at a node with a fast clock has the same effect, as in every release.
We kept 0b2b3710, because the bugs before it included a deletion that was undone without a conflict. Neither remaining trigger has a test.

**Tests.** `test_writes_of_a_client_keep_their_order_after_a_clock_was_corrected`, `test_notice_time_precedes_a_missing_write_after_a_clock_was_corrected`.
