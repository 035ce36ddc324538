# An insert at a node with a fast clock lists old deletions

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** With a lead of 120 s, each insert over a deletion that has been visible for 18 s is an `insert_after_delete`. The guarantees promise 10 s. It began with commit 2d2df9b9,
as [a cost of its fix](unlisted-deletion-at-fast-clock.md).

**Cause**, by reading. Such a commit names all nodes as late since 10 s before the median clock (`protocol/writer.rs`). The timestamp of a deletion follows the fast clock once
its session has read a commit of that node.

**Fix.** Each commit follows the timestamp of the cut that is readable at its node. So a node samples that timestamp every second, and only deletions above the one
of 9 to 10 s ago count as late.

**Cost.** 32 samples in memory. In the first 10 s after its start, a node with a fast clock still lists old deletions.

**Test.** `test_insert_over_an_old_deletion_is_no_conflict` in `writes/test_inserts.py`.
