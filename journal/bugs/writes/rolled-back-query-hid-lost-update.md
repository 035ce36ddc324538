# The retry of a rolled-back transaction hid a lost update

**Found by:** an independent test of histories (by a model).

**Symptom.** A connection selected a value, and another changed it. The first then set it, selected it and rolled back, as an ORM does that flushes and refreshes. Its retry listed no conflict.

**Cause.** The second query replaced the first, although it had shown only the discarded write. It also removed the values of an earlier `RETURNING`.

**Fix.** A rollback, also to a savepoint, and a failed commit make each query uncertain for the rows that its transaction had written before it. It then remains a source, and replaces none.
A query that follows the overwrite of a returned value does not remove that value.

**Cost.** After a scan in a transaction that has overwritten a returned value, the other returned values of that table still count, which can add a false conflict.

**Test.** `writes/test_rolled_back_queries.py`.
