# Equal inserts counted as a resend after most forms of a read

**Found by:** an independent test of conflicts and tokens (by a model).

**Symptom.** Two transactions found a counter missing by `LIMIT 1`, `count(*)`, `EXISTS`, a list of keys or a partly effective `UPDATE`, and inserted equal rows. One count was lost unlisted. `ON CONFLICT DO NOTHING` did the same.

**Cause.** Only the lookup by key and an `UPDATE` without any effect marked the table, and the replay ignored the mark for `InsertIfAbsent`.

**Fix.** Each other query and each computing `UPDATE` marks its tables. The replay lists a marked `InsertIfAbsent` that has not seen the row's insert.

**Cost.** A resent transaction that has queried a table and inserted into it is listed.

**Tests.** `writes/test_checked_inserts.py`.
