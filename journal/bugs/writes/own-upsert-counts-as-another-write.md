# A row that a connection's upsert had inserted counted as another session's write

**Found by** an independent, model-run test of the core. Its clients each wrote their own keys, without faults, and still had conflicts.

**Symptom.** A connection selects a table, inserts a row with `ON CONFLICT DO UPDATE`, and later assigns a column outside that `SET` with a second upsert.
If other sessions commit at its node in between, its own first value is listed as `concurrent_update`. A `DELETE` of another recent own row in the second
transaction is listed as `concurrent_delete`, so `VACUUM` keeps that row's values, without a warning. The rows are right.

**Cause**, from reading. `OwnWrites::add_row` in `session/selections.rs` records only the assigned columns of an upsert, also if it has inserted the row.
`list_changed_rows` then finds no row at the cut of the query and a value at the current one. So the commit is judged against the cut of the query.
`extend_cut` adds only those own commits that directly follow that cut.

**Fix.** The session records all columns of an upsert whose read has found no row, as it does for an `INSERT`.

**Tests.** `test_upsert_does_not_conflict_with_an_earlier_upsert_of_its_connection` and `test_vacuum_erases_a_row_that_is_deleted_beside_a_second_upsert`.
