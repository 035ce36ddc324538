# A fast clock hides the conflict of an insert with a deletion

Found by an independent, model-run test of replication and storage.

**How it shows.** A cut-off node's clock is 60 s ahead. The other side deletes a row, and an upsert at that node then increments it from 100 to 105.
After the heal the row has the inserted value 5, and no conflict is listed. With a correct clock one is. A wrong clock may only change
which write wins, so this breaks `Conflicts`.

**Cause**, by reading. `ConflictRule::was_visible` compares the deletion's timestamp with the insert's and with `late_since`, which both come
from the fast clock. The deletion therefore counts as over 10 s old, and as earlier than the partition.

**Fix**, in three parts.

- An upsert that [has found its row](unlisted-upsert-values.md) conflicts with every deletion that it has not seen, without a comparison of times.
- `late_since` follows the slower of the two clocks, by the estimates of `protocol/clocks.rs`. That covers a partition.
- A node whose clock is over 5 s ahead of the median of all nodes names all nodes as late, since 10 s before that median. That covers a deletion without a fault.

**Cost.** The commits of such a node store two more bytes for each node. Their timestamps raise those of other nodes, which needed
[a further fix](listed-old-deletions-at-fast-clock.md).

**Remaining.** The last part does not apply if half of the clocks or more are fast, or to a deletion at a node whose clock is behind. Neither was tried.

**Tests.** `test_upsert_over_an_unseen_deletion_is_listed` and `test_insert_over_an_unseen_deletion_is_listed` in `writes/test_upsert_conflicts.py`.
