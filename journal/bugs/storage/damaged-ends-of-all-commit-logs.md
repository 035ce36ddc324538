# Damage at the end of all commit logs made replicated commits void

**Found by.** An independent test of storage (by a model).

**Symptom.** The last page of the commit log was zeroed on every node after a clean stop. Queries silently omitted 29 of 300 rows that all replicas held, and those became `lost_commit` conflicts.

**Cause.** The commit logs had the only copies of the frontier, so it moved back with the damage.

**Fix.** Each node copies its last durable checkpoint to the file `checkpoint`, at most once a second, and starts from that copy if its log has an older frontier.

**What remains.** The same damage can still make the commits void that were published in the last second before all nodes stopped. They are listed. Publishing them from the replicas needs their dependencies, which an inventory does not carry.

**Cost.** One small file is replaced each second while the frontier changes.

**Test.** `test_damaged_commit_logs_hide_no_replicated_rows`, and the simulator's `the_loss_of_all_commit_logs_voids_no_replicated_commit`.
