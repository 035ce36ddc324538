# A cut-off node lists its upserts of old keys

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** A cut-off node that cannot read its keys lists a `skipped_insert` for 200 of 200 rows that had long been visible there. That needs a restart of the node during the
partition, or another node that had failed before the inserts. It began with commit 2d2df9b9.

**Cause**, by reading. `KeyState::has_concurrent_inserter` uses `late_since`, which `build_conflict_rule` in `protocol/view.rs` sets to the earliest time among all late nodes.
After a restart, the time of a node is that of its last commit, so one idle node makes the inserts of all others concurrent.

**Status.** Open.

**Test.** `test_upserts_of_old_keys_at_a_cut_off_node_are_no_conflict` in `test_branch_and_scan_side_effects.py`.
