# A removal lists visible rows of a table that an earlier release has renamed

**Found by** an independent, model-run test of recent fixes.

**How it shows.** Under 629d09a, one client loads a table and waits until the rows are visible, and another renames it at another node. After the upgrade, a `TRUNCATE` or `DROP` of a connection that has not read the table lists those rows as `dropped_table`. Before 7cc6a1ae it listed none.

**Cause.** `list_filters` treats the writes of the 10 s before a rename as late unless the rename depends on them. A rename of an earlier release depends only on its session's token.

**No fix is possible.** That release stores the same commits whether the rows were visible at the renaming node or still on their way, so no replay can tell the two runs apart.
In the second run the rows are late, and the [rule for rotations](row-after-a-rotation.md) lists them. So the first has a false conflict.

**Test.** `test_truncate_lists_no_row_that_was_visible_before_a_rename`.
