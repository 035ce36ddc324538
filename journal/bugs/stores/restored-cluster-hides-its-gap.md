# A restored cluster does not tell which sales it lacks

**Found by:** an independent test of the operator's tools (by a model), as a lead.

**Symptom.** After a restore, `system.stores.complete_until` passed the sales that had been forwarded since the backup, and nothing recorded that they were missing.

**Cause.** A store releases a transaction once the cluster has replicated it, and the gateway did not compare that position with its receipts.

**Fix.** If the cut of a store's released entries is foreign or void, the gateway lists the sequences without a receipt as one rejection.

**What cannot be fixed.** Those sales were on the destroyed disks alone. A store could keep them until a backup covers them, but only with an outbox that grows with the age of the last backup, and a store that stops selling
when backups stop. The unforwarded sales of a store whose disk is destroyed have no other copy either, because the brief forbids refusing a write while the link is down.

**Test.** `test_restored_cluster_lists_the_sales_that_it_lacks` in `stores/test_restored_clusters.py`.
