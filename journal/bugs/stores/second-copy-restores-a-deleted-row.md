# The second copy of a sale restored its deleted row

## Found by

The review of the manual's exceptions (by a model).

## Symptom

A store sends a sale to a cut-off gateway, a client deletes it there, and the store sends it to another gateway. After the heal the row existed, with an `insert_after_delete` conflict.

## Cause

A table that the store can only insert into has no stamps, so the replay took the second copy for a new insert.

## Fix

A gateway marks the commits that another gateway may have had with the field `ResentInserts`. Those are the commits from the start of a connection, or from a stall of 10 s, to the end of the outbox.
A marked insert does not apply if the key has no row and its last deletion is concurrent. It is listed as `skipped_insert`. An erasure keeps all deletions, so it does not change that outcome.

A first copy is skipped too, but only if its key already had another row that was deleted concurrently. The insert would have yielded to that row, had it arrived before the deletion.

## Rejected

- Stamps on all tables raise the cluster's CPU time for a sale from 20 to 50 µs, rule out bulk blocks, and add a history to each key of the largest table.
- Stamps only while a gateway lacks a majority miss the seconds before it detects that, whose sales are always resent.
- A comparison with the deleted row needs that row, which an erasure removes.
- A mark on all commits of a store would skip a sale that is entered again within 10 s of its deletion, because the commits of a long connection do not depend on recent cuts.

## Wrong guess

The first version took the commit's dependencies for the cut at which the gateway had read the receipts. A commit with an edit stores only the store's older cut, so a first copy was skipped
after a deletion that the gateway had seen. The field now has the difference between the two cuts.

## Cost

- The second copy is a false conflict that keeps the row's values. `VACUUM` warns about it, and `VACUUM FULL` erases them.
- A marked commit with an edit stores up to one further vector.
- Gateways write the mark only once all members have protocol version 9, so the row can still return during the upgrade.
- A first gateway that commits after the deletion, by a fast clock or a stall below 10 s, has no mark.

## Tests

`test_second_copy_restores_no_deleted_sale`, `test_erasure_warns_about_the_second_copy_of_a_deleted_sale` and `test_new_connection_inserts_a_key_whose_deletion_is_visible`.
