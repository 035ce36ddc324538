# A write without a read conflicted with its connection's own increment

**Found by.** An independent, model-run test of histories under faults.

**Symptom.** A pool's connection scanned a table, incremented a row, and in a partition set or deleted that row. `system.conflicts` listed its own value as lost.

**Cause.** A write of a selected row is judged against the cut of the query, unless the value has changed only through the connection. That comparison needed the cut of
the write's own read, and a client with a silent writer writes without reading.

**Fix.** Such a write compares with the values at its session token.

If that read fails too, the cut of the query gains those of the connection's commits that directly follow it in their origins.

**Open.** The comparison fails if the row's replicas are unreachable, or if a `VACUUM` or an expiry has discarded rows since the query. That caused the one
`concurrent_delete` in a later run of `check_history.py --seed 7302`. If another connection has then written at the same node, the own value is still listed. A version
vector cannot hold a commit without the earlier ones of its origin, and to count those as seen would hide real lost updates. A pool's own value from the other side of a
partition is listed too: its later write cannot have seen it.

**Cost.** One more lookup.

**Tests.** `test_write_without_a_read_does_not_conflict_with_an_increment_of_its_connection`, `test_connection_does_not_conflict_with_itself_at_a_cut_off_node`.
