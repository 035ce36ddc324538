# A node that missed an erasure fails queries while it catches up

**Found by** an independent, model-run comparison of the documents with their earlier versions. They had accepted the failure as a limit.

**Symptom.** After a heal, queries at a node with a backlog failed with `58R01`, although every partition had reachable replicas.

**Cause.** A node reads its own last frontier until it has reconciled. The majority had released an erasure or an expiry without it, and refused each earlier cut.

**Fix.** On that refusal, the statement runs again at the node's newest frontier. If that fails too, the frontier leaves the token again.

**Cost.** The session can then wait for the backlog, as one that wrote on the other side does.

**Open transactions.** One that has already read at the old cut cannot change it. It cannot be served either: the erasure has removed the values from every replica of
some partition, and keeping them for an unreachable node would let one dead node stop all erasure and expiry. But its `58R01` told the client that nodes were missing, and
a repetition failed in the same way if it first read another table. It now fails with `40001`, and its session continues at the newest frontier. The refusal of a dropped or
truncated table gets the same code, and is retried if the cut is not fixed. It leaves the token as it was: another model-run test found that
full disks discard a table for a `TRUNCATE` that no query can see yet, so that the newest frontier made all later queries of the session fail. A query that has already returned rows still fails with `58R01`. `storage/test_discarded_cuts.py` has the tests.

**Test.** `test_node_that_missed_a_vacuum_answers_queries_while_it_catches_up`.

A later model-run test found that `system.conflicts` fixes its cut before it reads, and so was not repeated. A statement now gives up a cut that it has
itself chosen (`test_node_that_missed_a_vacuum_lists_conflicts_while_it_catches_up`).
