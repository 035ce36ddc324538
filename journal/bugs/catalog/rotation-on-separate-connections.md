# A rotation on separate connections loses rows without any fault

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** A swap, a copy and a `DROP` each had their own connection, beside inserts of another role at other nodes. Of 934 acknowledged rows, 67 were in no table and no conflict.

**Cause.** Those rows had committed before the rename, but were not yet visible to the copy. Without a read of its own, `exclude_late_writes` selects only commits with a later timestamp than the rename.

**Fix.** A rename depends on the rows that are visible to it, as a `DROP` does, so each copy has those. Without a read of its own, a removal lists the other late writes.
It ignores those from over 10 s before the rename, because a rename of an earlier release does not depend on all visible rows.

**Cost.** A rename checks the catalog at its cut. Rows that another client has loaded, and that were not yet visible to the rename, are listed by a removal whose connection has not read the table.
Call `rumordb.wait_until_visible()` after the load, or pass its token.

**Test.** `test_row_that_was_not_yet_visible_to_the_copy_is_listed` in `catalog/test_rotations.py`.
