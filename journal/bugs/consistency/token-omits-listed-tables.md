# A token omitted the tables that its session had listed

**Found by.** An independent, model-run test of recent fixes.

**Symptom.** A session finds a table in `pg_tables`, `information_schema` or `system.tables`. With its token, a cut-off node omits that table, and a query of it fails with `42P01` instead of `58R01`.

**Cause.** These queries read no cut. Since 8c1fe391, only `system.columns` adds the listed definitions to the token. `system.tables` did not before either.

**Fix.** The session remembers the version of each catalog whose relations it has listed. `SHOW rumordb.session_token` adds the node's readable cut if that version has DDL
which the token and some node lack. Adding it after every catalog query had [made sessions fail in a cut-off region](../tools/load-into-outdated-table.md), so the queries of drivers for types do not count.

**Cost.** After such DDL, the token depends on that cut, as it does after any other query.

**Test.** `test_token_covers_a_table_that_its_session_has_listed` in `consistency/test_tokens.py`.
