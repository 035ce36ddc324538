# The default of an omitted column is listed as a lost value

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** Two concurrent upserts of a new key increment different counters with `DEFAULT 0`. Both count, but the later lists the other's column as a `skipped_insert` of 0.
So do `DEFAULT now()` and partial loads, once for each key. It began with commit 2d2df9b9.

**Cause**, by reading. `find_discarded_values` in `storage/src/conflicts/upserts.rs` recognizes an omitted column only by NULL.

**Status.** Open.

**Test.** `test_concurrent_upserts_of_different_counters_do_not_list_defaults` in `test_branch_and_scan_side_effects.py`.
