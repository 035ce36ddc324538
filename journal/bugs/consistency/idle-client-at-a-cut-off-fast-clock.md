# A write lost to an earlier one of its client at a fast node that the client had left for 30 s

**Found by** an independent, model-run test of 9a9ecf8c, which caused it.

**Symptom.** A client without a token has written at a node that is a day ahead, and has closed that connection. After 35 s the node is cut off. The client updates a row there, and then on the other side.
The earlier update wins, and a conflict lists the later one.

**Cause**, by reading. The client's directory entry is dormant, and `Directory::list_writers` omits it for a commit. So the commit followed neither that node's clock nor, by `estimate_latest_writer_time`, the fastest one.

**Fix.** That part of 9a9ecf8c is undone, so all commits follow the clock of a cut-off node. Cost: [the fast clock of a machine that loses power](timestamps-after-a-corrected-clock.md) moves the timestamps ahead again.

**Test.** `test_write_follows_that_of_a_returning_client_at_a_cut_off_node_with_a_fast_clock` in `consistency/test_clocks.py`.
