# A statement between a copy and the removal hides a late row

**Found by** an independent, model-run test of recent fixes.

**How it shows.** A job renames and copies a table, and a late writer commits. The row is removed without a conflict if the job first renames the table again, logs its row count in another table before a `DELETE`, or deletes in several statements. That was also so before 7cc6a1ae.

**Cause.** `RenamedTableReads` and `is_late_write` use only the last rename. `record_copies` replaces the cut of the copy with that of the logging. `exclude_uncopied_writes` consumes that cut at the first `DELETE`.

**Fix.** Open.

**Test.** `test_late_row_is_listed_after_a_statement_between_the_copy_and_the_removal`.
