# Two first loads with `DEFAULT now()` in the key add up without a conflict

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** Two overlapping transactions create and fill a table whose primary key has a column with `DEFAULT now()`. Both commit, the table has each row twice, and no conflict is listed.

**Cause.** `CatalogTable::has_generated_key` recognizes only `gen_random_uuid()` and `random()`.

**Fix.** It also recognizes `now()` and the other functions that return the current timestamp. A key that the `INSERT` itself computes is not detected.

**Cost.** Such tables share the [costs of random keys](doubled-load-with-random-keys.md).

**Test.** `test_first_loads_with_a_generated_key_do_not_add_up_silently` in `catalog/test_first_loads.py`.
