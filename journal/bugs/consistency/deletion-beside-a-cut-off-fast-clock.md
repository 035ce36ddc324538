# An insert undid a deletion while a node with a fast clock was cut off

**Found by** an independent, model-run test of 9a9ecf8c, which caused it.

**Symptom.** The only node that is down is a day ahead. On the other side, a client without a token that also writes at that node inserts a key just after another client has deleted it at a third node.
The row exists, and no conflict is listed.

**Cause**, by reading. The insert followed the fast clock (`Clients::advance_requests`), and the deletion did not (`estimate_latest_writer_time`). `ConflictRule::was_visible` counts a deletion that is over 10 s older as seen.

**Fix.** That part of 9a9ecf8c is undone, so all commits follow the clock of a cut-off node. Cost: [the fast clock of a machine that loses power](timestamps-after-a-corrected-clock.md) moves the timestamps ahead again.

**Test.** `test_insert_over_a_deletion_is_listed_beside_a_cut_off_node_with_a_fast_clock` in `consistency/test_clocks.py`.
