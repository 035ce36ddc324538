# A hung disk at the copying node turns inserts into conflicts

**Found by** an independent test of the fixes of table copies (by a model).

**Symptom.** The disk of a node hangs after it has stored the fence of an `ALTER TABLE ... SET NOT NULL`, and before it logs the commit. An `INSERT` at another node waits for the fence and is acknowledged.
When the disk resumes, the `ALTER TABLE` succeeds, and the row becomes a `dropped_table` conflict. The window is about two round trips.

**Cause**, from reading the code. The commit is at its mirror, but `fetch_acknowledged_commits` in `maintenance/src/remote.rs` lowers the commits of a hung node to those that it has stored.
So `wait_for_commits` in `fences/outcome.rs` returns without the copy, and the fence ends. The holder neither renews its lease while the commit waits nor abandons the commit.

**Fix.** Open, and none was built. Waiting for the mirrored commit would only cover a hang that ends within `OUTCOME_TIMEOUT`. A complete fix must abandon the commit after the lease, or publish it from the mirror.

**Test.** `catalog/test_hung_disk_during_copy.py`, an expected failure.
