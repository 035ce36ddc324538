# A large write failed with `54000` on a connected cluster

**Found by.** The project's own tests, whose setup failed now and then on a loaded machine.

**Symptom.** Just after a start or a heal, a write that needs staging was refused.

**Cause.** The statement asked once, before its first row, whether two replicas of each partition were up and reconciled. On a loaded machine nodes count as down for a moment, and then as reconciling. The answer held for the whole statement.

**Fix.** The statement asks again for each block. Once its rows no longer fit in a commit, it waits up to 120 s for replicas that lag and 10 s for those that are down, and then stages the blocks that it holds. The wait for the chunks does the same.

**What remains.** A side of a network partition that has one replica, or one region, still refuses a write that exceeds one commit, now after 10 s. Its chunks could become void one by one, and leave a visible table with some of its rows. The limit of a transaction is documented, and the write can be divided.

**Test.** `test_large_write_waits_for_a_replica_that_reconciles` in `tests/system/writes/test_staged_rows.py`.
