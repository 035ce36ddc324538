# A cursor returned rows to the former owner of a dropped table

**Found by:** an independent test of the fixes to limits and access (by a model).

**Symptom.** A role declared a cursor `WITH HOLD` on its table. A superuser took the table, which denied `FETCH`, and then dropped it, which allowed `FETCH` again.

**Cause.** The check of further rows used the owner at the `DECLARE` for a table that the catalog no longer has.

**Fix.** It uses the last owner, which the recycle bin records.

**Open.** After a purge, no record of the last owner exists. Denying all such cursors would break an owner that drops its own table and goes on fetching, as PostgreSQL allows. A suspended portal of `INSERT ... RETURNING` also
returns the rest of its inserted rows after a `REVOKE`, because only the reads of a query are checked again. Neither returns a row that the role could not read when its statement began.

**Tests.** `catalog/test_cursors_of_dropped_tables.py`, with expected failures for the open cases.
