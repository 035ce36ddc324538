# After a rename, the rows of `VACUUM FULL` counted as late writes

**Found by.** An independent test of storage (by a model).

**Symptom.** Each row that a later `DELETE` removed was a false `late_write` conflict, which kept its values from being erased.

**Cause.** `VACUUM FULL` did not record the name under which it wrote its copies.

**Fix.** It records that, like any other write.

**Test.** `test_deletion_after_a_rename_and_vacuum_full_lists_no_conflict` in `tests/system/catalog/test_reads_after_renames.py`.
