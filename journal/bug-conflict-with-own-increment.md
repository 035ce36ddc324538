# A write without a read conflicted with its connection's own increment

**Found by.** An independent, model-run test of histories under faults.

**Symptom.** A pool's connection scanned a table, incremented a row, and in a partition set or deleted that row. `system.conflicts` listed its own value as lost.

**Cause.** A write of a selected row is judged against the cut of the query, unless the value has changed only through the connection. That comparison needed the cut of
the write's own read, and a client with a silent writer writes without reading.

**Fix.** Such a write compares with the values at its session token.

**Cost.** One more lookup. If that fails too, the conflict is still listed, because another client may have changed the value. So is a pool's own value from the other
side of a partition, which its later write cannot have seen.

**Test.** `test_write_without_a_read_does_not_conflict_with_an_increment_of_its_connection`.
