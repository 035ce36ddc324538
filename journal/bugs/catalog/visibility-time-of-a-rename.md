# A removal misjudged the writes from before a rename

**Found by:** independent, model-run tests of recent fixes.

**Symptoms.** A `DROP` on its own connection did not list a row that a cut-off node had taken over 10 s before the rename. And after an upgrade from 629d09a,
a `TRUNCATE` listed the visible rows from the 10 s before that release had renamed the table.

**Cause.** The dependencies of an earlier release's rename can lack any visible row, and the removal could not tell the releases apart. It used a window of 10 s for both.

**Fix.** The commit of a rename has a marker: an earlier read without values, which changes no conflict of a row. With it, the window also covers the outage of the nodes that the commit names as late.
Without it, the window stays 10 s.

**Failed attempt.** An empty window for a rename without the marker (861a9b5a) removed the false conflicts after an upgrade. But an independent, model-run test showed that a `DROP` then
lost, without a conflict, the rows that such a rename had not seen, as those of upgraded nodes. The rename does not record which rows were visible, and a loss is worse, so that was undone.
The false conflicts remain.

**Cost.** A few bytes in the commit of a rename, and a search of the catalog's records in a removal.

**Tests.** `test_row_of_a_cut_off_writer_is_listed_by_a_drop_of_another_connection` and `test_row_from_before_a_rename_during_an_upgrade_is_listed`.
The case `before` of `test_truncate_lists_no_row_that_was_visible_before_a_rename` is expected to fail.
