# Two lost updates of a value from `RETURNING` are not listed

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** A connection reads 9 from `RETURNING`, another writes 5, and the first writes 8. No conflict is listed if the 5 commits at the same node before the transaction of the `RETURNING` does, or if the first connection increments the column in between. After a `SELECT`, both are listed.

**Cause.** `ReturnedRows::record_commit` records the token after the commit, which covers all earlier commits of its node. `remove_written_values` forgets a column for an increment too.

**Status.** Open.

**Test.** `test_lost_update_is_listed_if_it_precedes_the_commit_of_the_read` and `test_lost_update_is_listed_after_an_own_increment` in `test_conflict_and_repair_gaps.py`.
