# A `DROP` conflicts with the rename of its own session

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** One transaction renames a table, creates its successor and copies it. The `DROP` that follows lists the rename as a `concurrent_alteration`, with no other client.

**Cause.** The `DROP` uses the read cut of the copy, which lacks the commit of that transaction.

**Fix.** A removal lowers its read cut [only for a late write](row-after-a-rotation.md). If that cut then lacks an alteration which the statement has seen,
its commit deletes that conflict. This costs nothing.

**Test.** `test_drop_does_not_conflict_with_the_rename_of_its_session` in `catalog/test_table_swaps.py`, `test_rotation_of_a_single_connection_is_no_conflict` and
`test_row_that_commits_during_the_rotating_transaction_is_the_only_conflict`.
