# A node whose clock was in 1970 reached no peer

**Found by** an independent, model-run test of the core under faults.

**Symptom.** A node that started with a reset real-time clock was cut off until its clock was set.

**Cause.** The certificates of the nodes are valid from 1975, and each end of a connection checked that by its own clock.

**Fix.** The check takes the later of the wall clock and that start (`network/src/keys.rs`). The node's commits take [the time of most nodes](deletion-at-a-slow-clock.md). No cost.

**Test.** `test_node_with_a_clock_in_1970_reaches_its_peers` in `consistency/test_clocks.py`.
