# Late rows beyond 8 MiB cause conflicts in other tables

Found by an independent, model-run test of renamed tables and upgrades.

**How it showed.** A transaction deletes a row of a renamed table and one of another table, and has read both. The second is listed as `concurrent_delete`.

**Cause.** Since 861a9b5a, `list_deleted_late_writes` lowers the read cut also for a commit that writes other tables.

**Fix.** A `DELETE` again lowers its read cut only if its commit writes no other table. [The journal of late rows](late-rows-lower-the-read-cut.md) has the rule and its cost.

**Test.** `catalog/test_rotations.py::test_deletion_of_a_renamed_table_lists_no_row_of_another`. It passes before that commit.
