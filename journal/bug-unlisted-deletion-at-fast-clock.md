# A fast clock hides the conflict of an insert with a deletion

Found by an independent, model-run test of replication and storage.

**How it shows.** A cut-off node's clock is 60 s ahead. The other side deletes a row, and an upsert at that node then increments it from 100 to 105.
After the heal the row has the inserted value 5, and no conflict is listed. With a correct clock one is. A wrong clock may only change
which write wins, so this breaks `Conflicts`.

**Cause**, by reading. `ConflictRule::was_visible` compares the deletion's timestamp with the insert's and with `late_since`, which both come
from the fast clock. The deletion therefore counts as over 10 s old, and as earlier than the partition.

**Open.** Test: `test_upsert_over_an_unseen_deletion_is_listed` in `test_upserts_and_clocks.py`.
