# The copies of late rows exceed the reserve of a full disk

Found by an independent, model-run test of renamed tables and upgrades.

**How it showed.** With 6 MiB of late rows and 4 MiB of free space, `DROP TABLE` and `TRUNCATE` fail with `53100`.

**Cause.** `copy_late_writes` of 861a9b5a adds up to 8 MiB to the commit, whatever the free space.

**Fix.** The copies are limited to the free capacity of the nodes, or 512 KiB. Beyond that the removal lowers its read cut. [The journal of late rows](../catalog/late-rows-lower-the-read-cut.md) has the rule and its cost.

**Test.** `storage/test_full_disk.py::test_renamed_table_can_be_dropped_on_a_full_disk`. It passes before that commit.
