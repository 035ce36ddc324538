# A DROP loses the rows that the rename of an older node could not see

Found by an independent, model-run test of renamed tables and upgrades.

**How it showed.** An upgraded or cut-off node inserts a row, and an older node then renames and copies the table. A `DROP` after the upgrade lists
nothing, and the copy lacks the row.

**Cause.** Since 861a9b5a, `find_visibility_time` returns the timestamp of a rename without a visibility marker, so no earlier write is late.

**Fix.** Undone: a rename without the marker has the window of 10 s again, with its false conflicts. [The journal of late rows](../catalog/late-rows-lower-the-read-cut.md) has the rule and its cost.

**Test.** `cluster/test_upgrade_ddl.py::test_row_from_before_a_rename_during_an_upgrade_is_listed`. It passes before that commit.
