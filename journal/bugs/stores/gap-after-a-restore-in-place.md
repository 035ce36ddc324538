# A restore into the same cluster listed no gap

**Found by** an independent test of the operator's tools (by a model).

**Symptom.** An operator dropped all tables and restored a backup into the same cluster. The sales since the backup were missing, and `system.store_rejections` was empty.

**Cause.** The gateway [compared the receipts](restored-cluster-hides-its-gap.md) only if the cut of the store's released entries was of another cluster, or void.

**Fix.** It also compares them if that cut lacks the last commit of the restore.

**Cost.** One more query at the first connection of each store after such a restore.

**Test.** `test_restore_into_the_same_cluster_lists_the_discarded_sales`.
