# Open: a query of a renamed table counts as its copy

**Found by.** An independent, model-run test of recent fixes.

**Symptom.** A connection queries a renamed table whose former name another table has. Its later `TRUNCATE` removes the newer conflicts of that table without a warning.
`TRUNCATE`, `DROP TABLE` and `DROP COLUMN` also list rows that the connection has since selected as lost.

**Cause.** Since efd30471, `record_copy` records the cut of a transaction that writes nothing. Later queries do not replace it, and the removal uses it as its read cut.

**Status.** Open.

**Test.** `test_truncate_keeps_the_conflicts_of_a_renamed_table` and `test_removal_of_selected_rows_is_no_conflict` in `test_session_state_gaps.py`.
