# A bulk insert conflicts with its connection's own deletion

**Found by** an independent, model-run test of the core under faults.

**Symptom.** A connection selects a job's row and deletes the rows of a table. In one transaction it then inserts 10,000 rows and updates the job. If another
session has committed after the query, each reinserted key is listed as `insert_after_delete`. With 9,999 rows none is.

**Cause.** `has_seen_later_writes` in `postgres/src/session/selections.rs` examines only row operations, and not blocks. So the cut of the query applies to
the whole commit, and that cut lacks the deletion.

**Fix.** A commit with blocks compares the selected values, and only the changed ones are judged against that cut.

**Cost.** Two reads of the selected rows in such a commit.

**Test.** `test_bulk_insert_does_not_conflict_with_a_deletion_of_its_connection` in `writes/test_own_writes.py`, and `test_copy_beside_a_selected_row_does_not_conflict_with_an_own_deletion` in `writes/test_earlier_reads.py`.
