# Open: a token omits the tables that its session has listed

**Found by.** An independent, model-run test of recent fixes.

**Symptom.** A session finds a table in `pg_tables`, `information_schema` or `system.tables`. With its token, a cut-off node omits that table, and a query of it fails with `42P01` instead of `58R01`.

**Cause.** These queries read no cut. Since 8c1fe391, only `system.columns` adds the listed definitions to the token. `system.tables` did not before either.

**Status.** Open.

**Test.** `test_token_covers_a_table_that_its_session_has_listed` in `test_session_state_gaps.py`.
