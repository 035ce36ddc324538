# A write without a read conflicted with its connection's own increment

**Found by.** An independent, model-run test of histories under faults.

**Symptom.** A pool's connection scanned a table, incremented a row, and in a partition set or deleted that row. `system.conflicts` listed its own value as lost.

**Cause.** A write of a selected row is judged against the cut of the query, unless the value has changed only through the connection. That comparison needed the cut of
the write's own read, and a client with a silent writer writes without reading.

**Fix.** Such a write compares with the values at its session token.

If that read fails too, the cut of the query gains those of the connection's commits that directly follow it in their origins.

The comparison fails if the row's replicas are unreachable, or if a `VACUUM` or an expiry has discarded rows since the query. The commit then
[names the selected values](false-conflicts-beside-a-lost-update.md), each with the connection's last increment of it.

**Open.** If another connection has then written at the same node, an own computed value or the sum of two own increments is still listed. A replica keeps only the last two writers of a value
from each origin, so to count both as seen would hide real lost updates. A pool's own value from the other side of a partition is listed too: its later write cannot have seen it.

**Cost.** One more lookup.

**Tests.** `test_write_without_a_read_does_not_conflict_with_an_increment_of_its_connection`, `test_connection_does_not_conflict_with_itself_at_a_cut_off_node`.
