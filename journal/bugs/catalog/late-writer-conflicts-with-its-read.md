# A late writer conflicts with a value that it has read

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** A transaction inserted a row before a rotation. After the rotation it read and updated a row of another table. The value that it had read was a `concurrent_update` conflict. It was none before 20d54c75.

**Cause.** `exclude_later_renames` removes the rename and all later commits of its origin from the read cut of the whole commit.

**Fix.** The read cut keeps the rename, and gets a [name marker](timely-write-counts-as-late.md) instead.

**Cost.** That of the marker.

**Test.** `test_late_writer_does_not_conflict_with_a_value_that_it_has_read` in `catalog/test_rotations.py`.
