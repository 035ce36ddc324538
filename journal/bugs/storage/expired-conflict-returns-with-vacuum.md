# A VACUUM lists the lost update of an expired row again

**Found by** an independent test of erasure (by a model).

**Symptom.** An update loses to a deletion, and its `missing_row` conflict expires with the row. A later `VACUUM` lists it again.

**Cause.** The expiry hides the conflict but retains the update. Once the deletion is erased, replay cannot tell that the row had expired, and lists a write that has lost to it for a retention period.

**Fix.** The preparation of the erasure records the conflict as deleted, and `VACUUM` warns about its values. No format and no rule of the replay changes.

**Wrong guess.** That fix was first rejected, because the values would stay on disk without a conflict or a warning. But `VACUUM` warns about each update after a deletion, also if its conflict is deleted.
Only the first `VACUUM` had given no warning, although it kept the values too.

**Cost.** One row of the deleted conflicts for each such update.

**Test.** `test_conflict_of_an_expired_row_does_not_return_with_a_vacuum` in `storage/test_erasure_beside_ddl.py`.
