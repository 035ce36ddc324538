# A `VACUUM` returns a row of a reused key after an expiry

**Found by** an independent, model-run test of recent fixes, with random writes across partitions.

**How it shows.** A key is inserted and deleted. In a partition, a cut-off node inserts it with a current time, and the majority then inserts it with an old one and expires it. After the heal the key has no row. After a `VACUUM` it has the cut-off node's. Without the first deletion, that row is there from the heal on.

**Cause.** Not confirmed. The first insert has a current time, so it probably keeps the expiry from erasing the majority's insert (`KeyExpiries` in `expiry/classification.rs`) until the `VACUUM` erases it.

**Fix.** Open.

**Test.** `test_vacuum_changes_no_row_after_an_expiry_across_a_partition`.
