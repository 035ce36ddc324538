# A write by key skipped a row that its node had just shown

**Found by** a model-run check with `check_history.py`, seed 92302: one `UPDATE` by key reported 0 rows for a row that another
connection had selected at the same node a second earlier. Four of six nodes were killed during a one-way partition.

**How it shows.** Less is enough. With six nodes, one replica lags behind a slow link and another node of its replica set is killed.
All 16 updates of rows that the node had shown then reported 0 rows, had no effect, and were not listed. They had a staleness notice.

**Cause.** A frontier is readable only if each replica set has a holder in the node's region, or two elsewhere. After the kill no
frontier since the start of the lag qualifies, so the readable frontier falls back. A session that has read the newer cut keeps it in
its token. Any other session, such as another connection of the same pool, reads the older cut, also before a write by key.

**Fix** (`session/regressed_rows.rs`). The view has the commits that were readable and are not now. While there are any, an `UPDATE` or
`DELETE` by key that would miss a key looks it up at a cut with those commits. If the row is there, the session takes that cut, and the write
applies. If that cut cannot be read, or the transaction already has its cut, the write reports 0 rows and stores a skipped
write for those commits' nodes. So it is listed as `skipped_update` or `skipped_delete`.

**Considered, not built.** Never falling back would fail every query of the node once a set has no holder. Accepting the write without reading
reports a row for an absent key, which makes an application omit its following `INSERT`.

**Cost.** Nothing while the frontier has not fallen back. Otherwise up to two more lookups for each write by key. A session whose write
has found such a row depends on the newer commits, like one that has selected it: its queries need a replica that holds them.

**Test.** `consistency/test_regressed_frontiers.py`. `check_history.py` now commits an update that misses a shown row. It accepts the miss only if the
update is listed and two replicas of a partition were unreachable.
