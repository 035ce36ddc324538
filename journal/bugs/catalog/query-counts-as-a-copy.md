# A query of a renamed table counted as its copy

**Found by.** An independent, model-run test of recent fixes.

**Symptom.** A connection queries a renamed table whose former name another table has. Its later `TRUNCATE` removes the newer conflicts of that table without a warning.
`TRUNCATE`, `DROP TABLE` and `DROP COLUMN` also list rows that the connection has since selected as lost.

**Cause.** Since efd30471, `record_copy` records the cut of a transaction that writes nothing. Later queries do not replace it, and the removal uses it as its read cut.

**Fix.** Only a transaction with a write statement counts as a copy. A real copy hid later conflicts in the same way, so a removal now archives the conflicts of the
cut that it has seen. Only its judgment of late rows uses the cut of the copy.

**Cost.** None. The [search for late writes](row-after-a-rotation.md) has replaced the cut of the copy, and also covers an export with `SELECT`.

**Test.** `test_truncate_keeps_the_conflicts_of_a_renamed_table`, `test_truncate_keeps_the_conflicts_that_follow_a_copy` and `test_removal_of_selected_rows_is_no_conflict` in `catalog/test_conflict_archive.py`.
