# `CREATE TABLE` and a copying `ALTER TABLE` destroyed an equal table

**Found by.** An independent test of clients (by a model).

**Symptom.** A transaction created a table and added its primary key. The rows of another client's equal table were then in no table and no conflict.

**Cause.** Equal tables share an id. The copy inherited that id for its privileges, so the commit kept the creation and the drop. The drop named the private generation, and the real one never ended.

**Fix.** The copy of a table that its transaction has created gets its own id and copies the grants, so the commit has no entry on the shared id. It fails with `40001` if its node already has an equal table. Across a network partition the two are tables with one name.

**Rejected.** Naming the real generation in the drop is one line, but turns the other client's rows into conflicts although nobody has removed them.

**Test.** `test_new_table_that_gets_a_primary_key_keeps_the_rows_of_an_equal_table` and `test_setup_script_at_a_cut_off_node_keeps_the_rows_of_the_other_side` in `tests/system/catalog/test_copies_beside_changes.py`.
