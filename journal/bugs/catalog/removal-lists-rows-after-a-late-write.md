# A removal lists the rows that its own session has inserted after a late write

**Found by** an independent, model-run test of recent fixes.

**How it shows.** A renamed table stays in use. A connection logs its row count in another table, and one late write commits. The connection then inserts rows at that node, selects them and deletes them by a predicate. All 500 are `concurrent_delete` conflicts, which `VACUUM` keeps without a warning. A `TRUNCATE` lists all of 12,000. Before 7cc6a1ae neither listed any.

**Cause.** `record_copies` counts the logging as a copy. `exclude_commit` removes the late commit from the read cut with all later commits of its origin. `exclude_uncopied_writes` does so also if the `DELETE` does not match the late row, and the copy filter of `list_filters` has no limit of timely rows.

**Fix.** Open.

**Test.** `test_removal_lists_no_row_that_its_session_has_inserted_and_read`.
