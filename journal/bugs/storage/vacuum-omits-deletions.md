# `VACUUM` omits deletions without a warning

**Found by** an independent, model-run review of the code. The second trigger was found by reading, during the fix.

**Symptom.** `VACUUM` returned without a warning and erased nothing if the replicas of the deleted row were unreachable, or if another client had
deleted the row a moment earlier.

**Cause.** A node's silence counted as "nothing to erase". And the statement waited only for the writes of its own session to become stable.

**Fix.** It commits an erasure whenever a node is silent, which leads to the existing warnings. It first asks all nodes for the commits that they have
acknowledged, waits until those are stable, and warns if they are not.

**Cost.** `VACUUM` waits for the writes of other clients, at most 13 s in a small cluster.

**Tests.** `test_vacuum_warns_if_the_replicas_of_a_deleted_row_are_unreachable` and `test_vacuum_erases_what_another_client_has_just_deleted`.
