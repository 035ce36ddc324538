# `VACUUM` takes the answer of an added node for that of an unreachable one

**Found by** an independent, model-run test with random faults.

**Symptom.** A node was added during a `VACUUM`, and another did not answer. `VACUUM` returned without a warning, while that node kept the deleted value.

**Cause.** It compared the number of answers with the number of nodes at its start.

**Fix.** Each round looks for the current members among the answers. The earlier steps count the members after each call.

**Cost.** None.

**Tests.** `test_added_node_does_not_count_as_an_unreachable_one` and `test_vacuum_warns_about_an_unreachable_node`.
