# A function below a view read a built-in table or the recycle bin

**Found by:** an independent test of access (by a model), as two reports.

**Symptom.** With `SET search_path = system`, the reader of a view replaced the table `nodes` in the body of its function by `system.nodes`, and saw a row that the view hides.
A materialized view of a function showed the rows of a dropped table to every reader.

**Cause.** The check that a body's table does not depend on the session ran only for tables of the catalog. The recycle bin was refused only among the tables that a view names itself.

**Fix.** `resolve_body_tables` checks both for each name, at every read. So they also hold after `CREATE OR REPLACE FUNCTION`.

**Cost.** Below a view with its owner's privileges, a body must now write `system.nodes` with its schema.

**Tests.** `test_reader_cannot_replace_the_table_of_a_function` and `test_view_cannot_read_the_recycle_bin` in `catalog/test_hidden_rows.py`.
