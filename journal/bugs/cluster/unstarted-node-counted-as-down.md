# A node that was added and not started counted as a failed one

**Found by.** An independent test of membership, repair and the loss of a region (by a model).

**Symptom.** Between `add-node` and the new node's start, queries with `rumordb.max_staleness` failed. If a machine had failed before, the reads of its clients without a token failed too.

**Cause.** Notices and `complete_until` treated the node as a writer that is down, and lookups of clients as a possible mirror.

**Fix.** A joining node takes no write before every member has confirmed the phase `synchronizing`. So a node that reaches a majority, and is in an earlier phase, omits joining nodes from notices and completeness.
Expiries and the recycle bin had the same mistake, and stopped once half of the members were unstarted. Their majorities now omit the joining nodes that are down.

**What remains.** A node that restarts in that interval cannot tell that the new one has never run, and carries the notice about its own disk until that starts ([details](restart-beside-an-unstarted-node.md)).
The node still counts as a possible mirror, because the fix of that [made a client miss its write](new-node-behind-a-partition.md).

**Test.** `test_max_staleness_fails_no_query_after_an_addition`, `test_client_without_a_token_reads_after_a_replacement_is_added` (expected failure), `test_rows_expire_beside_as_many_unstarted_nodes`.
