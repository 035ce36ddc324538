# VACUUM lists the values of a resent and deleted row

**Found by** an independent, model-run check of the promises under faults.

**Symptom.** An insert at a cut-off node was sent again to another node, and deleted there. No conflict was listed until `VACUUM`. Then the whole row was a `concurrent_delete`.

**Cause.** The erasure removes only the insert that the deletion has seen. The identical one stays, and becomes an unseen write.

No fix was tried. Erasing an unseen insert that equals a seen one makes the rule depend on an erased operation, so a replica that gets the copy after its rewrite would diverge.
The deletion would have to keep a hash of the row, which is a new format, and reveals values that can be guessed.

**Test.** `storage/test_erasure.py`, of which the resent case is expected to fail.

**Fixed later** by [the erasure of unseen writes](../../design/erasure-of-unseen-writes.md).
