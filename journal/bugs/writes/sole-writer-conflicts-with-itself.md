# A query without the row replaced that row's query after an own write

**Found by:** an independent test of conflicts and tokens (by a model).

**Symptom.** A sole connection selected a row, set a value, ran `count(*)`, incremented the value and set it again. Its own value was listed, as in 10 of 81 random sequences of 25 statements.
The same query hid a lost update of another column. Release 465115b8 had only the second bug.

**Cause.** Each row had one source. After an assignment to any column, each later scan ranked first, so the session forgot its own writes of the row. An increment then made the first query the source again.

**Fix.** The ranking no longer depends on own writes, and sources are per column (`list_column_sources`). A later scan is the source only of the columns that the session has set before it.
A first version missed a lost update if an own increment followed that scan. Such a value is now named as an earlier read with that increment as seen.

**Cost.** One timestamp for each written column of a remembered row.

**Tests.** `writes/test_single_writer_conflicts.py`, with a generator, and `writes/test_scans_after_own_writes.py`.
