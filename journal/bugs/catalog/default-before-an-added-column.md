# A default that precedes its added column is lost

**Found by** an independent, model-run test of `ALTER TABLE` with random actions against PostgreSQL 15.

**Symptom.** After `ALTER a SET DEFAULT 5, DROP a, ADD a int`, the column has no default. `ALTER n SET DEFAULT 5, ADD n int` fails with `42703`. PostgreSQL sets the default in both cases.

**Cause.** `order_actions` in `plan/ddl/alteration.rs` moves only drops. PostgreSQL also runs each `SET DEFAULT` after all additions.

**Fix.** None yet.

**Tests.** `test_alter_table_sets_a_default_after_it_replaces_the_column` in `catalog/test_alter_table.py`.
