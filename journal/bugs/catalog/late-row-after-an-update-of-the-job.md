# A job's own `UPDATE` of the renamed table turns off the listing of late rows

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** One connection renamed a table, updated 20,000 of its rows, copied it and dropped it. A late row was in no table and no conflict. It was listed before 20d54c75.

**Cause.** The job's own rows count towards `MAX_TIMELY_ROW_COUNT` in `exclude_late_writes`, so the table counts as in use.

**Fix.** If the table is in use since the connection's first read, the removal lists the late writes that its last copy lacks, at any row count.
A copy is a transaction that reads the table and writes only others. Without one, the last read applies with the limit of the first.

**Cost.** Up to two more searches in such a removal, and two more cuts per renamed table in a session. With a late row, all later writes of its origin to the table are listed.

**Test.** `test_late_row_is_listed_if_the_job_updates_the_table_before_the_copy` in `catalog/test_rotations.py`.
