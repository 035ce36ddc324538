# A scan replaced the query of a row that was deleted at its cut

**Found by.** An independent test of histories (by a model).

**Symptom.** A connection selected a row, another deleted it, and the first scanned other rows without their keys. The row was inserted again, and an update of it listed no conflict.

**Cause.** Without a row, the condition of the scan could not be tested, and the scan counted as having returned the key.

**Fix.** For such a key the scan may have shown the absence, and so replaces no earlier query. The same holds if the definition of the table has changed since the scan.

**Test.** `test_scan_whose_condition_excludes_a_deleted_row_hides_no_lost_update` in `tests/system/writes/test_unshown_rows.py`.
