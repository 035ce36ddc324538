# One refused table emptied all later tables of the documented import

**Found by:** an independent test of connectors (by a model).

**Symptom.** `pg_dump | psql` exited with 0, and the later tables had no rows.

**Cause.** After a failed `COPY`, psql reads its rows as SQL. A server cannot prevent that.

**Fix.** The manual uses `pg_dump --format=custom | pg_restore`, which skips those rows and exits with 1. `ON_ERROR_STOP` would also be safe, but stops at the first sequence or other unsupported object.

**Cost.** None.

**Tests.** `test_import_keeps_the_rows_of_tables_after_a_refused_one`.
