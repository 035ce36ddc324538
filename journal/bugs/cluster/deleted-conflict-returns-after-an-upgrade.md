# Open: a deleted conflict returns after an upgrade

**Found by** an independent, model-run test of recent fixes.

**Symptom.** At commit 629d09a, one transaction inserts an existing key and deletes it, and its `duplicate_key` is deleted from `system.conflicts`. After the upgrade it is listed again.
In two random workloads, 30 of 782 and 43 of 674 conflicts changed their ids.

**Cause**, by reading. [An earlier fix](../storage/conflict-id-after-erasure.md) renumbers the operations before a deletion, also in stored commits. The deletion of a conflict stores only its former id.

**Test.** `test_deleted_conflict_stays_deleted_after_an_upgrade` in `cluster/test_upgrade_writes.py`.
