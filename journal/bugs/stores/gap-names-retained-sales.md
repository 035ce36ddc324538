# A restored cluster listed a gap for sales that their store still had

**Found by** an independent test of the operator's tools (by a model).

**Symptom.** A store kept running while its cluster was restored. The gap named sales that were still in its outbox. A restart then sent them, so an operator who had entered them again had them twice.

If those sales were of an earlier boot, the restored cluster never got a receipt of that boot. No cut then covered any later entry, so the local copy counted each later increment twice.

**Cause.** A connection started after the last replicated entry, but a new process after the last released one. An entry is released only once the local copy has it.

**Fix.** Each connection starts after the last released entry. It still names the cut of the replicated ones, so a gateway of the same cluster finds their receipts.

**Cost.** A new connection resends up to one batch for each boot with such entries. Three tests of the gap now wait for the release, and not only for the replication.

**Tests.** `test_running_store_resends_the_replicated_sales_that_it_still_has` and `test_increment_counts_once_after_a_restore_that_lacks_a_boot`.
