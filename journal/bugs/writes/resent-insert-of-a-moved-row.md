# Each resent insert of a moved row is a conflict

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** After a change of 100 primary keys, each load of the identical rows adds 100 `duplicate_key` conflicts, also after later updates. The guarantees describe the first,
but also say that a resent `INSERT` of an identical row is never listed. It began with commit 2d2df9b9.

**Cause**, by reading. `KeyState::find_merged_row` in `storage/src/replay.rs` keeps `key_change` after it has listed the merge.

**Fix.** Only the first identical insert after a change of the key is listed, and none that has seen the change if the row was updated since.

**Cost.** Of several concurrent identical inserts, one is listed.

**Test.** `test_resent_insert_of_an_identical_row_adds_no_conflict` in `writes/test_inserts.py`.
