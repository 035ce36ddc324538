# A scan failed after its transaction had updated one column of many wide rows

**Found by.** An independent test of connectors (by a model).

**Symptom.** dbt widens a column by an `UPDATE` of all rows, and then runs a `DELETE` in that transaction. With 700,000 rows on nodes of 512 MiB, the `DELETE` failed with `53200`.

**Cause.** The update fitted in a commit, so the table was not copied. The next scan encoded each updated row whole, to send it to its tasks.

**Fix.** If the writes are too many for one index, the scan omits the texts and byte strings of the columns that its query does not read. A query that reads them can still fail with `53200`.

**Rejected.** Copying the table at that point needs the same scan. Copying it at the `UPDATE` would refuse updates beside other writers that work today.

**Test.** `test_dbt_builds_a_large_incremental_model_after_a_column_change` in `tests/system/tools/test_dbt_models.py`.
