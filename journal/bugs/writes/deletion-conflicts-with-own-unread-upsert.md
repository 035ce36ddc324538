# A deletion conflicted with an own upsert that could not read its row

**Found by.** An independent test of histories (by a model), through the history checker.

**Symptom.** A connection ran `count(*)`, a `VACUUM` discarded that cut, and the connection upserted new keys at a cut-off node. Its later deletions of them were `concurrent_delete` conflicts.

**Cause.** Such an upsert counts as a write of its assigned columns only. With an unreadable cut, the deletion named the other columns as read before the upsert that had inserted them.

**Fix.** The connection remembers the first such upsert of a row, and names it as seen for each value.

**Rejected.** To count it as a write of the whole row, which would hide lost updates of the other columns if the row existed.

**Test.** `test_deletion_of_own_unread_upserts_is_no_conflict` in `tests/system/writes/test_earlier_reads.py`.
