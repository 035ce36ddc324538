# A cut-off node lists its upserts of old keys

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** A cut-off node that cannot read its keys lists a `skipped_insert` for 200 of 200 rows that had long been visible there. That needs a restart of the node during the
partition, or another node that had failed before the inserts. It began with commit 2d2df9b9.

**Cause**, by reading. `KeyState::has_concurrent_inserter` uses `late_since`, which `build_conflict_rule` in `protocol/view.rs` sets to the earliest time among all late nodes.
After a restart, the time of a node is that of its last commit, so one idle node makes the inserts of all others concurrent.

**Fix.** A commit with an upsert that could not read stores, for each late node, the timestamp of its last readable commit. An insert up to that time is not concurrent.

**Cost.** Such a commit stores about 10 bytes for each late node that has committed since `late_since`, in version 3 of the conflict rule. An insert that becomes readable
between the failed read and the commit is not listed. Nor is one that a later commit of another origin of its node has overtaken.

**Test.** `test_upserts_of_old_keys_at_a_cut_off_node_are_no_conflict` in `writes/test_upserts.py`.
