# A removal had "seen" staged rows that it could not read

**Found by.** An independent test of clients (by a model).

**Symptom.** A `TRUNCATE`, `DROP TABLE`, `DROP COLUMN`, `UPDATE` or `DELETE` removed the rows of a concurrent large write without a conflict.

**Cause.** Chunks are ordinary commits, which are in every cut long before their adoption. The conflict rule compared a read cut with the chunk.

**Fix.** The declaration of a staged generation depends on the stable cut, and names its table. A statement whose read cut has the declaration and lacks the adoption stores the meet of its cut and that of the declaration, which holds no chunk.

**Rejected.** Replacing the chunk by its adoption in each comparison of the replay would have changed every rule and the key summaries. An empty read cut would have skipped the recycle bin.

**What failed.** The first version lowered the cut of a `DROP COLUMN` for each pending generation, so a rolled-back `UPDATE` caused false conflicts (`test_abandoned_staging.py`). A pending copy fails after a `DROP COLUMN` anyway, so it no longer counts, and the cut is lowered again at the commit.

**Cost.** A `DROP COLUMN` during another session's `TRUNCATE` and staged reload also lists the values that were written since that began.

**Test.** `test_truncate_lists_the_staged_rows_that_its_transaction_could_not_read`, `test_drop_column_lists_the_values_of_a_concurrent_staged_load` and `test_lost_update_of_a_large_write_is_listed` in `tests/system/writes/test_staged_rows.py`.
