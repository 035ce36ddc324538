# A load wrote a table outside its search_path

**Found by:** an independent, model-run test of the operator's tools.

**Symptom.** With `-c search_path=staging` and no table `staging.prices`, `rumordb load --table prices` replaced the rows of `public.prices` and reported success.
SQL on that connection string gives `42P01`.

**Cause.** `fetch_table` in the loader tries the name in `public` after the names that `search_path` finds.

**Fix.** With a `search_path`, it does that only for a name with a schema.

**Cost.** None.

**Tests.** `test_load_does_not_write_a_table_outside_its_search_path`.
