# An unrelated expiry removes the conflict of an erased row

**Found by** an independent, model-run test of storage, with a random model.

**Symptom.** An update lost to a concurrent `DELETE`. After an erasure and the expiry of any other row, it was no longer in `system.conflicts`.

**Cause.** The erasure removes the insert whose time kept the key alive. The key then counts as expired, and the updates of an expired key are not listed.

**Fix.** A write that is concurrent with an erasing deletion of its key stays listed for one retention period. The row's own time cannot decide, because it is erased.
The operations are still stored for that long, so conflicts that had vanished return.

**Cost.** The search for conflicts reads the commit index of each candidate key once more.

**Test.** `test_conflict_of_an_erased_row_outlasts_an_unrelated_expiry`.
