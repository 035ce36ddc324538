# After a restore with the same keys, a store's transactions apply twice

**Found by:** an independent test of the operator's tools (by a model).

**Symptom.** A store lost power with forwarded transactions in its outbox. After a restore on the cluster's own machines, 144 sales had 180 decrements of the stock.

**Cause.** A restored receipt named unreplicated commits of the former cluster. The new cluster sealed their origins as lost, and so trusted only the replicated sequence.

**Fix.** The last transaction of a whole restore raises each replicated sequence to the applied one. A gateway's reads for a store include that transaction, so it cannot see the store's role without the receipts.

**Limit.** If a backup is taken after a gateway's disk was lost and before the store has resent the void batch, the restored receipt covers that batch too.

**Test.** `test_store_transactions_count_once_after_a_restore_with_the_same_keys` in `stores/test_restored_clusters.py`.
