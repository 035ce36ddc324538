# A client missed its write that a new node had mirrored behind a network partition

**Found by.** An independent test of the changes to replication, membership and recovery (by a model).

**Symptom.** After `add-node`, the region of n0 and the new n3 was cut off, and n3 started there. A client without a token wrote at n0, and its read at n1 succeeded without that write. No release had this bug.

**Cause.** [An earlier fix](unstarted-node-counted-as-down.md) excluded a joining node from the possible mirrors if the reader had never heard from it. That does not show that the node has never run.

**Fix.** That exception is removed, also from docs/guarantees.md. The outage of a new node counts from when it is found down, like any other.

**Rejected.** A paused writer beside an unstarted node, and both running behind a network partition, are equally silent. The new node's machine may refuse connections, but the node can have
mirrored a write and exited before the reader learned of its addition.

**Cost.** Until the new node starts, a client without a token that has written at a silent node gets `58R01` again, as in the last release.

**Test.** `test_client_misses_no_write_that_a_new_node_mirrors`. `test_client_without_a_token_reads_after_a_replacement_is_added` is an expected failure for the cost.
