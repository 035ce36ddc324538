# A `TRUNCATE` beside a second rename loses a late row

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** After a swap and a copy, one transaction truncated the old table and renamed it for the next run. A late row was in no table and no conflict. It was listed before 20d54c75.

**Cause.** `Catalog::list_removals` returns the transaction's own uncommitted rename as the last one, and `exclude_late_writes` skips such a removal.

**Fix.** A removal uses the last committed rename.

**Cost.** One version vector per renamed table in the catalog's memory.

**Test.** `test_late_row_is_listed_if_the_truncated_table_is_reused` in `catalog/test_rotations.py`.
