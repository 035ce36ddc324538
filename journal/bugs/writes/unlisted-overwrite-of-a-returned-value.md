# Two lost updates of a value from `RETURNING` are not listed

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** A connection reads 9 from `RETURNING`, another writes 5, and the first writes 8. No conflict is listed if the 5 commits at the same node before the transaction of the `RETURNING` does, or if the first connection increments the column in between. After a `SELECT`, both are listed.

**Cause.** `ReturnedRows::record_commit` records the token after the commit, which covers all earlier commits of its node. `remove_written_values` forgets a column for an increment too.

**Fix.** The session keeps the returned values (a hash of each text), and applies its own increments and computed assignments to them. A commit that overwrites one compares it
with the stored value. The rule covers each write that is not computed from the row: also a `DELETE`, a change of the key, and a value from `VALUES` or `CASE`.

**Cost.** Up to 1,024 rows of 64 bytes a column in a session. A computed assignment of a returned value reads its row once more. A `DELETE` within 60 s of `RETURNING *` is
a conflict if another connection has changed the row, as it is after a `SELECT`. The case `savepoint` of `test_write_that_does_not_use_an_outdated_value_is_no_conflict` expected no
conflict for such a `DELETE`, and now ends with a computed assignment.

**Test.** `test_lost_update_is_listed_if_it_precedes_the_commit_of_the_read` and `test_lost_update_is_listed_after_an_own_increment` in `writes/test_lost_updates.py`.
