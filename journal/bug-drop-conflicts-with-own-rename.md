# A `DROP` conflicts with the rename of its own session

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** One transaction renames a table, creates its successor and copies it. The `DROP` that follows lists the rename as a `concurrent_alteration`, with no other client.

**Cause.** The `DROP` uses the read cut of the copy, which lacks the commit of that transaction.

**Status.** Open.

**Test.** `test_drop_does_not_conflict_with_the_rename_of_its_session` in `test_conflict_and_repair_gaps.py`.
