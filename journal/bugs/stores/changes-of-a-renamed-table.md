# `rumordb.changes` is wrong after a rename, or after the transaction's own `TRUNCATE`

**Found by:** independent tests of stores and of storage (by models).

**Symptom.** After a rename, the function returned every row as added and none as removed, so local copies kept deleted rows. After an uncommitted `TRUNCATE` it returned nothing.

**Cause.** The table was looked up by its current name at the earlier cut, and an unused name meant a new table. The shortcut for an unchanged table tested only committed DDL.

**Fix.** The table is looked up by its name and then by its identity, and counts as new only if that cut lacks its creation. The shortcut uses the newest committed definition, which also covers
an argument that is later than the transaction's cut. A table that the transaction has truncated or replaced is refused with `0A000`, because neither cut has its generation.

**Test.** `test_changes_of_a_renamed_table_are_exact`, `test_local_copy_omits_deleted_row_of_renamed_table` and `test_changes_omit_truncate_of_own_transaction`.
