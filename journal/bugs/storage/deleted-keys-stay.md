# Deleted keys stay, and a losing insert outlives the winner (not fixed)

**Found by** an independent, model-run comparison of the documents with their earlier versions. One fix of each was built, run on a cluster of three nodes, and dropped.

## A deletion stays for good, with its primary key

The attempt removed a deletion as the last step of its erasure, if its key had no other operation. `test_vacuum_erases_the_key_of_a_deleted_row` then passed. But
`test_deleted_row_does_not_return_with_an_old_disk_after_a_vacuum` failed: all three nodes had finished the erasure, one started on an older copy of its disk, pulled
a range without the deletion, and returned the deleted row. So waiting for all members is not enough.

A complete fix has two more parts, which were not built:

- A replica that lacks a removed deletion must refuse reads and be copied anew. That changes the formats of the deltas and the manifest.
- No deletion may be removed once a node has been removed as dead. Such a node can return with an insert that a client has sent again elsewhere and deleted. Without the key, no
  replica can tell that from a sale that only this node has, and which must apply.

The first test is expected to fail.

## An insert that lost to a concurrent write takes effect when that expires

[The confirmed frontier](../../design/confirmed-frontier.md) has since fixed this, and accepts the cost that is described here.

This needs an insert with a live time that the expiry has not seen, so one at a node that was cut off. An `ON CONFLICT DO NOTHING` that has reported 0 rows is not affected.

In the attempt, an expiry that some node had not answered only hid its rows. `test_skipped_insert_stays_skipped_when_the_other_side_expires_the_row` then passed. But with one
node down, the majority kept all 9 MB of an expired table after 85 s, where it otherwise frees them. In a large cluster, some node is nearly always down.

Every fix has that cost in some form. A majority that keeps nothing of an expired key is in the same state as one that never had the key. There the insert must apply,
because it is acknowledged and live. So the insert stays lost only if something is kept for each expired key, for as long as any node can return. We kept the rule: its result
is that of an insert just after the expiry, and loses no row. The test is expected to fail.

Deciding at the insert, by a lookup of its key, was rejected by reasoning. It would pass this test, in which the cut-off node stores every partition. It does nothing where the replicas
are unreachable or get the winner later, and it adds a read to each insert of a store.

## Overwritten values and dropped columns stay until their row is deleted

Not tried. A node that was cut off can bring an operation that sorts into the middle of a key's history. Its row and its conflict then depend on the overwritten values.
Removing a dropped column is possible in principle, but needs a new version of the erasure rule, because digests and exports cover all stored values.
`test_vacuum_erases_the_unreadable_values_of_a_live_row` is expected to fail.
