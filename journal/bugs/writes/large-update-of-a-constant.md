# A large `UPDATE` of a constant panicked

**Found by.** Three independent tests (by models).

**Symptom.** `UPDATE sales SET note = '...'` failed with `XX000` after it had copied the table, if the column was the third or a later one.

**Cause.** The read tracking took the statement's first mutation for its rows. After a copy that is a catalog entry, whose schema has two columns.

**Fix.** A statement that adds catalog entries is not tracked as a write of rows.

**Test.** `test_large_update_assigns_a_constant` in `tests/system/writes/test_staged_rows.py`.
