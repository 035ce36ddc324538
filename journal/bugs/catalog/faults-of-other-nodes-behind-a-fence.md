# Faults of other nodes failed a first load, or hid a copy from its own node

**Found by** an independent test of the [revocation of fences](hung-disk-during-the-commit-of-a-copy.md) (by a model), which had caused both.

| symptom | cause | fix |
| --- | --- | --- |
| The restart of another node failed the commit of a staged first load with `40001`. | That node had missed or lost the fence, and so refused its renewal. | The load replaces the fence under a new id, and repeats its check for an equal table, up to three times. A node may still revoke the former id. |
| The disk of the only mirror hung, and a copy failed with `40003`. The later inserts at the copy's node became `dropped_table` conflicts. | The node abandoned a commit that the mirror was still writing, and later published. | A mirror reports that it has admitted the commit. The node then logs it after the wait, and does not abandon it. |

**What was rejected.** A mirror could report its unwritten batches to the nodes that end a fence. They wait for 20 s at most, so that only covers a short hang.

**What remains.** A node that is cut off between the arrival of its commit at the mirror and that of the reply abandons a copy that applies. Its writes to the table are listed as conflicts until the heal.
It gets the same messages as a node whose commit has not arrived, and logging the commit in that case would remove the writes of all other nodes.
A first load still fails with `40003` if a node restarts between the renewal and the arrival of the commit, or if its mirror has missed the fence.

**Cost.** Peer protocol 9 has two more messages.

**Tests.** `catalog/test_restart_during_first_load.py`, and `test_insert_after_a_copy_whose_only_mirror_has_a_hung_disk_stays`. The cut-off node is an expected failure beside that.
