# A restart of one node released a backup's cut

**Found by:** an independent, model-run test of the operator's tools.

**Symptom.** After a restart of the node of the connection string, an expiry, `VACUUM` or added nodes made the backup fail.

**Cause.** Only the transaction at that node kept the cut readable.

**Fix.** Transactions at two other nodes start just before it, and stay open too.

**Limit.** If all three nodes restart during one backup, it [may start again](backup-after-three-restarts.md).

**Tests.** `test_backup_keeps_its_cut_after_a_restart_of_the_node_in_its_dsn`.
