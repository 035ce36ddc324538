# One refused table emptied all later tables of the documented import

**Found by:** an independent test of connectors (by a model).

**Symptom.** `pg_dump | psql` exited with 0, and the later tables had no rows.

**Cause.** After a failed `COPY`, psql reads its rows as SQL. They stay in its query buffer, so the next `COPY` is a syntax error too.

**Fix.** If psql's `COPY ... FROM STDIN` fails before its `CopyInResponse`, the server sends that message before the error. psql then sends the rows as data, which the server ignores.
The manual still recommends `pg_restore`, whose exit code reports errors.

**Wrong guess.** The first fix only changed the manual, on the assumption that a server cannot prevent this.

**Rejected.** Doing so for all clients would make each driver send its whole input before it learns of a missing table. Only psql has the rows in its script, and its `application_name` identifies it.

**Cost.** A refused `\copy` sends its file before it shows the error, and an interactive psql prompts for rows first.

**Tests.** `test_psql_skips_the_rows_of_a_refused_copy`, `test_plain_dump_keeps_the_rows_of_tables_after_a_refused_one` and `test_import_keeps_the_rows_of_tables_after_a_refused_one` in `tools/test_dumps.py`.
