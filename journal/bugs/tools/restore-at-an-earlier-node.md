# A restore through a node of release 0.3.0 dropped all conflicts

**Found by:** an independent test of the operator's tools (by a model).

**Symptom.** The command reported the conflicts as restored, and `system.conflicts` was empty.

**Cause.** That node ignores the unknown fields of a catalog: the conflicts, and the former identities of tables.

**Fix.** A restore of a backup with either fails before any change if `system.nodes` shows a peer protocol below 9.

**Cost.** Such a backup cannot be restored whole during a rolling upgrade, or into a cluster of that release. A node whose protocol is unknown is not counted.

**Test.** `tools/test_restore_at_a_previous_node.py`.
