# After a restore, an offline store's value lands in the wrong column

**Found by:** an independent test of the operator's tools (by a model).

**Symptom.** `amount` was renamed and a new `amount` was added while a store was offline. After a backup and a restore, its pending value went into the new column.

**Cause.** A restored table has new column ids, so the gateway took it for an unrelated table and matched its columns by name.

**Fix.** A backup of a cluster with publications stores the column ids of each table, with the dropped ones and those of earlier copies and restores. The restore records them in an annotation,
and the gateway traces them as it does those of a copied table. Such a table is created with a nonce. Without one, an equal definition gets the former ids, also for a column that was dropped and added again.
`restore --table` records nothing.

**Cost.** About 12 bytes of catalog for each restored column.

**Test.** `test_offline_sale_reaches_its_renamed_column_after_a_restore` in `stores/test_restored_clusters.py`.
