# A VACUUM lists the lost update of an expired row again

This bug is open.

**Found by** an independent test of erasure (by a model).

**Symptom.** An update loses to a deletion, and its `missing_row` conflict expires with the row. A later `VACUUM` lists it again.

**Cause, by the code.** The expiry hides the conflict but retains the update. Once the deletion is erased, replay cannot tell that the row had expired, and lists a write that has lost to it for a retention period.

**Option.** The preparation of the erasure could record the conflict as deleted. That was not built: the update's values would stay on disk without a conflict or a warning, which is worse than a conflict that returns.

**Test.** `test_conflict_of_an_expired_row_does_not_return_with_a_vacuum` in `storage/test_erasure_beside_ddl.py`, an expected failure.
