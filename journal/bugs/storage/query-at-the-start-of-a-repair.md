# A query of a replicated table failed when its node started a repair

**Found by.** An independent test of recent fixes (by a model).

**Symptom.** A write made a node find a damaged page and set its replica aside. A running query of a `DISTRIBUTED REPLICATED` table failed there with `58R01`, although two intact replicas were up.
`VACUUM FULL` of such a table failed with `XX001` on the damaged page.

**Cause.** The coordinator scans such a table itself, and its replicas refuse reads during a recovery. The [second attempt at other nodes](replicated-table-at-a-failing-disk.md) followed a `58R01` only at a hung disk.
`VACUUM FULL` and `ALTER TABLE` get no second attempt, because they read the rows after their first mutation.

**Fix.** A statement also starts again if its node's recovery counter has changed since the statement began. The node's present state would not do, because a repair can end before the error arrives.
The scan of a rewrite always runs as a task, which can move to another replica.

**Cost.** The second attempt waits for the repair, as a new query does. A rewrite of a replicated table reads it at another node.

**What remains.** A statement that has already returned or written rows still fails, without an effect.
A `VACUUM FULL` whose own scan makes a node start a repair [waits for that](vacuum-met-a-damaged-page.md).

**Tests.** `storage/test_reads_during_a_repair.py`, which failed in 5 of 6 runs without the fix, because a query must meet one of its four repairs, and `test_rewrite_reads_a_damaged_page_at_another_replica`.
