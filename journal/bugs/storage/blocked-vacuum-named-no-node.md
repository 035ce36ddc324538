# `blocks_purge` omitted the node that had blocked a `VACUUM`

**Found by.** An earlier independent test of purges (by a model).

**Symptom.** The warning of a `VACUUM` named a node that was down, and `system.nodes` did not.

**Cause.** The statement checked for such nodes itself, and so skipped the confirmation that announces them.

**Fix.** That check is deleted. The confirmation fails as quickly, and all nodes show its blocking nodes for 20 s.

**Test.** `test_node_that_has_blocked_a_vacuum_is_named`.
