# A removal misjudged the writes from before a rename

**Found by:** independent, model-run tests of recent fixes.

**Symptoms.** A `DROP` on its own connection did not list a row that a cut-off node had taken over 10 s before the rename. And after an upgrade from 629d09a,
a `TRUNCATE` listed the visible rows from the 10 s before that release had renamed the table.

**Cause.** The dependencies of an earlier release's rename can lack any visible row, and the removal could not tell the releases apart. It used a window of 10 s for both.

**Fix.** The commit of a rename has a marker: an earlier read without values, which changes no conflict of a row. With it, the window also covers the outage of the nodes that the commit names as late.
Without it, the window is empty.

**Cost.** A few bytes in the commit of a rename, and a search of the catalog's records in a removal. If a table was renamed before this fix, a removal without a read lists only the writes that follow the rename.

**Tests.** `test_row_of_a_cut_off_writer_is_listed_by_a_drop_of_another_connection` and `test_truncate_lists_no_row_that_was_visible_before_a_rename`.
