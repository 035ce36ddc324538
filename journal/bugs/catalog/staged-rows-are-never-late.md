# The `DROP` of a rotated table did not list its staged late rows

**Found by.** An independent test of clients (by a model).

**Symptom.** One side of a network partition rotated a table while the other reloaded it with 70,000 rows. The later `DROP` listed none.

**Cause.** Chunks use no name, so they were never late. The adoption was late, but has no rows.

**Fix.** A chunk is late if its adoption is. That applies only to generations whose declaration names its table, so the conflicts of earlier commits do not change.

**Test.** `test_drop_of_a_rotated_table_lists_its_staged_late_rows` in `tests/system/writes/test_staged_rows.py`.
