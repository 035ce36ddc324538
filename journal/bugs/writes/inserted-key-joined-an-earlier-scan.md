# An inserted key made a scan of other rows its source

**Found by.** Independent tests of histories and of clients (by a model).

**Symptom.** After a scan of other rows, `DELETE` and `INSERT` of a selected row in one transaction hid its lost update. And a single connection conflicted with its own earlier write of a row that no query had returned.

**Cause.** A commit added each inserted key to the result of the latest scan, so that an upsert after a visible deletion was no conflict. It did so also for a row that the commit itself deleted, and for a row whose own writes the connection had forgotten because no query had selected it.

**Fix.** No commit changes the result of a scan. The latest scan takes the place of an older source only for one commit, and only for a key whose first operation in it is an insert.

**Test.** `test_replacement_after_a_scan_of_other_rows_lists_a_lost_update` and `test_insert_after_an_own_write_of_an_unselected_row_is_no_conflict` in `tests/system/writes/test_unshown_rows.py`.
