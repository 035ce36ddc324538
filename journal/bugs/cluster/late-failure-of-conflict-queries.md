# A query of `system.conflicts` failed only after 15 s

**Found by.** An independent, model-run test of histories under faults.

**Symptom.** The session depended on a commit of an unreachable node.

**Cause.** Each replica waited for the cut in turn, without the deadline of the statement.

**Fix.** The request carries that deadline.

**Cost.** None.

**Test.** `test_query_of_conflicts_fails_within_10_seconds`.
