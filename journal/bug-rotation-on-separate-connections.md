# A rotation on separate connections loses rows without any fault

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** A swap, a copy and a `DROP` each had their own connection, beside inserts of another role at other nodes. Of 934 acknowledged rows, 67 were in no table and no conflict.

**Cause.** Those rows had committed before the rename, but were not yet visible to the copy. Without a read of its own, `exclude_late_writes` selects only commits with a later timestamp than the rename.

**Fix.** None yet.

**Test.** `test_row_that_was_not_yet_visible_to_the_copy_is_listed` in `test_rotation_side_effects.py`.
