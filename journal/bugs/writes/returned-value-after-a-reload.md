# A value of `RETURNING` did not count after a `TRUNCATE` and a reload

**Found by** an independent test of lost updates (by a model), on a replicated table. Hash-distributed tables and table swaps had it too.

**Symptom.** A connection received a value from `RETURNING`, another one reloaded the table with a different value, and the first overwrote that without a conflict. After a `SELECT` it was listed.

**Cause.** Returned values are stored by table id, and followed only a copy of their table.

**Fix.** The first write to the successor gets the values of each table that another session has replaced, if the keys are equal. They also stay with the old table, which a swap only renames.

**Cost.** A false conflict if the client overwrites the new row without using the returned value.

**Test.** `test_returned_value_counts_for_the_row_of_a_reloaded_table` in `writes/test_read_tracking_limits.py`.
