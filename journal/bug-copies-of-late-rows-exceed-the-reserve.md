# The copies of late rows exceed the reserve of a full disk

Found by an independent, model-run test of renamed tables and upgrades. Open.

**How it showed.** With 6 MiB of late rows and 4 MiB of free space, `DROP TABLE` and `TRUNCATE` fail with `53100`.

**Cause.** `copy_late_writes` of 861a9b5a adds up to 8 MiB to the commit, whatever the free space.

**Test.** `test_rotations_across_upgrades.py::test_renamed_table_can_be_dropped_on_a_full_disk`. It passes before that commit.
