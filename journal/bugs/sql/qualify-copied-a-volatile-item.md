# `QUALIFY` evaluated a volatile select item a second time

**Found by:** an independent test of new SQL (by a model).

**Symptom.** `SELECT random() AS draw ... QUALIFY row_number() OVER (ORDER BY draw) <= 10` returned arbitrary values.

**Cause.** The condition gets a copy of each item that it names. The guard ran after the windows had been planned, and did not enter subqueries.

**Fix.** Naming an item that is volatile outside its windows and aggregates fails with `0A000`, as in DuckDB. A subquery in `FROM` computes it once.

**Test.** `test_qualify_orders_by_the_value_of_a_volatile_select_item` in `writes/test_single_evaluation.py`.
