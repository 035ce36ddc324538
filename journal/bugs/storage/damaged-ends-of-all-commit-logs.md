# Damage at the end of all commit logs made replicated commits void

**Found by.** An independent test of storage (by a model).

**Symptom.** The last page of the commit log was zeroed on every node after a clean stop. Queries silently omitted 29 of 300 rows that all replicas held, and those became `lost_commit` conflicts.

**Cause.** The commit logs had the only copies of the frontier, so it moved back with the damage.

**Fix.** Each node copies its last durable checkpoint to the file `checkpoint`, at most once a second, and starts from that copy if its log has an older frontier.

**A second fix.** The same damage still made the commits void that were published in the last second before all nodes stopped: 35 of 100 rows in one run. So each checkpoint is also
written to the file `last_checkpoint`, in place, before queries see it.

| rejected by reasoning | why |
| --- | --- |
| Publish the commits from the replicas | That needs their dependencies, which an inventory does not carry. |
| Synchronize that file | It shares its thread with the commits, which would wait for a second fsync at each checkpoint. |

**What remains.** A power loss at all nodes, together with damage to the synchronized end of each log, can still make the commits of the last second void. They are listed.
`test_damaged_commit_logs_hide_no_published_rows_after_a_power_loss` is an expected failure.

**Cost.** One small file is replaced each second while the frontier changes, and each checkpoint is encoded and written once more.

**Test.** `storage/test_damaged_logs.py`, and the simulator's two scenarios `the_loss_of_all_commit_logs_voids_no_*`.
