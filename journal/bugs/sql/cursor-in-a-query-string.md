# `DECLARE CURSOR` failed in a query string of several statements

**Found by:** an independent test of query results (by a model).

**Symptom.** `DECLARE ...; FETCH ALL ...` failed with `25P01`. PostgreSQL runs such a string as an implicit transaction block.

**Cause.** The session knew only of the blocks that `BEGIN` opens.

**Fix.** The connection tells the session when it runs such a string. The cursor ends with its transaction. `LOCK TABLE` still needs `BEGIN`.

**Cost.** None.

**Tests.** `sql/test_implicit_transaction_cursors.py`.
