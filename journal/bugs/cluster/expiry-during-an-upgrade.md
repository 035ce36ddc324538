# Older nodes expired the rows that upgraded ones had refreshed

**Found by.** A model-run test of the fix for [expiries at an old cut](../storage/expiry-at-an-old-cut.md).

**Symptom.** During a rolling upgrade, an application raised the time of its rows at the first upgraded region. The other two expired those rows.
Afterwards only the new time was left, as a `missing_row` conflict, and an upsert had replaced its row without one.

**Cause.** Different protocol versions are a partition, and a released majority cannot be told to wait.

**Fix.** While a member has another version, a commit that assigns the time of a stored row starts with a copy of that row, `InsertIfExpired`.
It applies only if the key has no row and no concurrent deletion. The assignment then follows a row of its own commit, which no expiry precedes.

An upsert of the whole row was rejected by reasoning: it brings back a row that the other side has deleted.

**Cost.** One more lookup and one stored row for each such assignment, only during an upgrade. A row that the older nodes have shown as expired returns,
without their writes since the upgrade began. Their expiry has erased those values, so an `expired_row` conflict names each row that returns. If the lookup fails, the commit has a warning and no copy. A node knows of the other version from that peer's
first packet on. A policy that is lengthened at an upgraded node still does not stop the older ones.

**Tests.** `test_rows_that_an_upgraded_node_refreshes_survive_an_expiry_of_the_majority`.
A model-run test of the fix found that such a row had no conflict, and that a token from an older node or a renamed table prevented the copy
(`test_returned_row_keeps_or_lists_the_writes_of_older_nodes`, `test_refreshed_rows_return_after_the_upgrade`).
