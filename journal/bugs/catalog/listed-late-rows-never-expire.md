# The conflict of a deleted late row never expires

Found by an independent, model-run test of renamed tables and upgrades.

**How it showed.** The `concurrent_delete` of a late row stays in `system.conflicts` after the retention period of its table.

**Cause.** Since 861a9b5a it is a row of the archive, to which no policy applies.

**Fix.** Partial. A `DELETE` of one table without writes under its new name lowers its read cut again, so its conflict expires. Any other still makes a copy. [The journal of late rows](late-rows-lower-the-read-cut.md) has the rule and its cost.

**Test.** `catalog/test_rotations.py::test_conflict_of_a_deletion_expires_with_its_row`. It passes before that commit.
