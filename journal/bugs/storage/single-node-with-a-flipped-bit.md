# One flipped bit stopped a cluster of one node

**Found by.** An independent test of the changes to replication, membership and recovery (by a model).

**Symptom.** With a flipped bit in its manifest, the node refused to start. With one in a storage log, it stays `recovering` and fails each query with `58R01`, while it acknowledges inserts.

**Cause.** The parity of the manifest was read only after the directory had been set aside, which a node without other replicas never does. A damaged record of a storage log has no other copy once the commit log has released its commits.

**Fix.** Such a node now rewrites a damaged manifest from its parity at start-up.

**Open.** The storage log is not repaired. That needs a parity for logs, or a way to declare the record's commits void. Neither was tried.

**Test.** `test_single_node_repairs_its_manifest`, and `test_single_node_answers_queries_after_damage_in_a_storage_log` (expected failure).
