# A deferred DELETE preceded the INSERT of its client

**Found by.** An independent, model-run test of recent fixes.

**Symptom.** A client without a token inserts a row behind a partition, and then deletes it on this side. With a clock that is 5 s ahead, the row survives, with an `insert_after_delete` conflict.

**Cause.** The estimate of 20a735a0 is lost when the deleting node restarts. It also covers only the wall clock of the silent node, whose timestamps can follow those of another node.

**Fix.** A node [estimates all clocks](deferred-write-beside-third-clock.md), and gets the estimates of its peers at each boot.

**Limit**, by reasoning. The estimates are only in memory, so they are lost if all nodes on one side of a partition restart together.

**Test.** `test_deferred_delete_follows_its_insert_beside_a_fast_clock` in `consistency/test_clocks.py`.

The limit has an expected failure, `test_write_follows_that_of_its_client_after_a_restart_of_all_nodes_on_its_side`.

**Later.** [The cluster clock](../../design/cluster-clock.md) replaced the estimates, and closed what is open above.
