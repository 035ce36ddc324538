# A load took quadratic time in the number of tables

**Found by:** an independent test of the fixes of loads (by a model). It came with the lookup by the role's `search_path`.

**Symptom.** A load of one row took 4 s beside 2,000 tables, and 57 s beside 6,000.

**Cause.** The loader evaluated `pg_table_is_visible` for every relation, and each call searches `pg_class`.

**Fix.** It evaluates that function only for the relations with the requested name.

**Cost.** None.

**Test.** `tools/test_load_beside_many_tables.py`.
