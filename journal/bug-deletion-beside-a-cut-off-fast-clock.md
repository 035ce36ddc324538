# An insert undoes a deletion while a node with a fast clock is cut off

**Found by** an independent, model-run test of 9a9ecf8c, which causes it.

**Symptom.** The only node that is down is a day ahead. On the other side, a client without a token that also writes at that node inserts a key just after another client has deleted it at a third node.
The row exists, and no conflict is listed.

**Cause**, by reading. The insert follows the fast clock (`Clients::advance_requests`), and the deletion does not (`estimate_latest_writer_time`). `ConflictRule::was_visible` counts a deletion that is over 10 s older as seen.

**Test.** `test_insert_over_a_deletion_is_listed_beside_a_cut_off_node_with_a_fast_clock` in `test_writer_clocks_and_restarts.py`.
