# Each resent insert of a moved row is a conflict

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** After a change of 100 primary keys, each load of the identical rows adds 100 `duplicate_key` conflicts, also after later updates. The guarantees describe the first,
but also say that a resent `INSERT` of an identical row is never listed. It began with commit 2d2df9b9.

**Cause**, by reading. `KeyState::find_merged_row` in `storage/src/replay.rs` keeps `key_change` after it has listed the merge.

**Status.** Open.

**Test.** `test_resent_insert_of_an_identical_row_adds_no_conflict` in `test_branch_and_scan_side_effects.py`.
