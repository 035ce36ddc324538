# Added nodes let a minority expire rows

**Found by** an independent, model-run test, as a lead from the code. A regression test then reproduced it.

**Symptom.** One of three nodes was cut off, and two nodes were added on its side. It committed an expiry, although the other side had removed the policy.

**Cause.** The majority was counted among all members, which include joining nodes. Each side of a partition can add those.

**Fix.** An expiry and the release of its rows also need more than half of the nodes of the current layout, as the removal of a dead node does. That layout
changes only while all nodes are reachable.

**Cost.** While half of those nodes are unreachable, joining nodes do not make up for them.

**Test.** `test_nodes_added_to_a_minority_do_not_expire_rows`.
