# A recreated row conflicts with its own connection

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** A connection reads a row by a query or `RETURNING`. The row is deleted or expires, and a scan shows that to the connection. Its upsert of the key is then an
`insert_after_delete`, and its next write conflicts with that upsert. If that write is a `DELETE`, `VACUUM` keeps the values without a warning. It began with commit a42b7113.
Without the scan, the conflicts are older than that commit.

**Cause**, by reading. A scan that returns the primary key replaces earlier reads only for the keys in its result (`Selections::add_selection`, `ReturnedRows::record_query`).
`OwnWrites::add_row` and `apply_mutation` in `returned_rows.rs` treat an upsert that has inserted as an update of the old row, although it stores its branch.

**Fix.** At a commit, the latest such scan of a table also counts for the keys that the commit inserts. An upsert that has found no row counts as a write of the whole row.

**Cost.** After a scan of other rows, an upsert over an unseen deletion of a selected row is not listed, as before that commit. Inserted keys count towards the scan's limit of 1,024.

**Test.** `test_recreated_row_is_no_conflict_after_a_query_shows_its_deletion` and `test_vacuum_erases_a_recreated_row_after_a_query_shows_its_deletion` in `writes/test_own_writes.py`.
