# A `DELETE` and a later `DROP` both list a late row

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** After the copy of a rotated table, a `DELETE` lists a late row as `concurrent_delete`. A later `DROP` or `TRUNCATE` lists it again as `dropped_table`.

**Cause.** `list_dropped_late_writes` copies each late write that the first read lacks, also if its row has since been deleted.

**Fix.** None yet.

**Test.** `test_drop_lists_a_late_row_once`.
