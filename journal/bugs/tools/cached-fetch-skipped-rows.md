# A driver's cached `FETCH` skipped the first rows of a redeclared cursor

**Found by:** an independent test of clients (by a model).

**Symptom.** The second export through a cursor `WITH HOLD` of one name returned rows 5 to 10 of 10 in asyncpg, without an error. psycopg's transaction failed with `0A000`.

**Cause.** A prepared `FETCH` kept the columns of its `Parse`. The comparison with the cursor's columns ran after the rows were taken, and drivers repeat a statement after that error.

**Fix.** As in PostgreSQL, the portal is described by the present cursor, and other column names are no error. If a client has not asked for that description and the types differ, the `FETCH` fails before it takes a row.

**Tests.** `tools/test_prepared_fetches.py`.
