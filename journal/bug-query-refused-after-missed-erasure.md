# A node that missed an erasure fails queries while it catches up

**Found by** an independent, model-run comparison of the documents with their earlier versions. They had accepted the failure as a limit.

**Symptom.** After a heal, queries at a node with a backlog failed with `58R01`, although every partition had reachable replicas.

**Cause.** A node reads its own last frontier until it has reconciled. The majority had released an erasure or an expiry without it, and refused each earlier cut.

**Fix.** On that refusal, the statement runs again at the node's newest frontier. If that fails too, the frontier leaves the token again.

**Cost.** The session can then wait for the backlog, as one that wrote on the other side does.

**Still open.** A transaction that has already read at the old cut, and a query that has already returned rows, cannot change their cut, and fail.

**Test.** `test_node_that_missed_a_vacuum_answers_queries_while_it_catches_up`.

A later model-run test found that `system.conflicts` fixes its cut before it reads, and so was not repeated. A statement now gives up a cut that it has
itself chosen (`test_node_that_missed_a_vacuum_lists_conflicts_while_it_catches_up`).
