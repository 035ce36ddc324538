# A large change of keys merged equal rows

**Found by.** An independent test of clients (by a model).

**Symptom.** An `UPDATE` moved 70,000 rows onto ten equal ones. The table lost ten rows, and no conflict was listed.

**Cause.** Staged rows are bulk inserts, and a bulk insert of an equal row counts as a resend. Blocks have no form for a moved row.

**Fix.** A copy that assigns a key column counts its rows afterwards, and fails with `23505` if keys have merged, as PostgreSQL does.

**Cost.** One `count(*)`. Different rows that collide also fail now, where they were listed before. A new kind of block would have kept that, but needs a new stored format.

**Test.** `test_large_key_change_lists_the_rows_that_it_merges` in `tests/system/writes/test_staged_rows.py`.
