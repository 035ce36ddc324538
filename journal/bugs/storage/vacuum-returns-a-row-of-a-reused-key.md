# A `VACUUM` returns a row of a reused key after an expiry

**Found by** an independent, model-run test of recent fixes, with random writes across partitions.

**How it shows.** A key is inserted and deleted. In a partition, a cut-off node inserts it with a current time, and the majority then inserts it with an old one and expires it. After the heal the key has no row. After a `VACUUM` it has the cut-off node's. Without the first deletion, that row is there from the heal on.

**Cause.** The first insert has a current time, so it keeps the expiry from erasing the majority's insert (`KeyExpiries` in `expiry/classification.rs`) until the `VACUUM` erases it.
The [losing insert then takes effect](deleted-keys-stay.md).

**Attempt.** A new version of the expiry rule classified the operations after the last deletion that it had seen by themselves. On a cluster, the row of the
first test was then there from the heal on. The second test still failed: there the cut-off node deletes the key, so no expiry of the majority can have seen that. Counting unseen
deletions too was not built, because a replica would then discard operations that its earlier cuts need.

The attempt was dropped. It only moves the appearance of the row in one of two cases. And earlier builds read an unknown rule as the first, so it needs new versions of the
peer protocol and the data directory.

**Tests.** Both tests of `storage/test_reused_keys.py` are expected to fail.
