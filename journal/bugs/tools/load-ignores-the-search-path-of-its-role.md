# A load overwrote a row of a table outside its role's search path

**Found by:** an independent test of the operator's tools (by a model).

**Symptom.** With `ALTER ROLE ... SET search_path = staging`, `--table prices` wrote `public.prices`. An export read it.

**Cause.** `fetch_table` asked the server only if the connection string mentioned `search_path`.

**Fix.** It always asks the server.

**Cost.** One query of `pg_class`. A role whose path lacks `public` must now write `public.prices`.

**Tests.** `test_load_and_export_follow_the_search_path_of_the_role`.
