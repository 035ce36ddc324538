# `VACUUM` did not warn about an unreachable node after another was added

**Found by** an independent, model-run test of the core under faults.

**Symptom.** While `VACUUM` waited for the rewrites, one node was unreachable and another was added. It returned without a warning, and the deleted
value was still in the files of the unreachable node. A search of all files after each `VACUUM` of a random run showed it first.

**Cause.** `wait_for_removal` in `postgres/src/erasure.rs` counts the nodes once, and subtracts the number of answers in each round. The answer of the
new node replaces the missing one.

**Fix.** None yet. Compare the sets of nodes in each round.

**Test.** `test_vacuum_warns_about_an_unreachable_node` in `test_hung_disks_and_joining_nodes.py`.
