# VACUUM fills a disk with copies of expired rows

**Found by** an independent, model-run test of storage maintenance.

**Symptom.** A disk of 256 MiB has 36 or 60 MiB free, and 8 tables of 9 MiB with one deleted row each. Nine rows in ten have just expired.
`VACUUM` fails with `53100`, and so do inserts into another table for about 6 s. Before commit 48f3a7f5, all succeed.

**Cause.** `run_next_rewrite` in `storage/src/maintenance.rs` runs erasures before reclamation, and `plan_rewrites` omits no expired rows. So each segment is copied
almost whole, and its input stays until the next checkpoint. The reclamation after the failed erasure fails the same `check_merge_space`.

**Fix.** The order of 48f3a7f5 applies only while `is_space_ample_for_erasures` holds: four reserves are free, plus twice the segments of the tables with a running erasure.
Otherwise reclamation precedes the erasure without a pause, as before that commit. In the cases above, `VACUUM` returns and no insert is refused.

**Cost.** With less space, [frequent expiries can delay `VACUUM`](vacuum-beside-frequent-expiries.md) again. The change has had no independent test.

**Test.** `test_vacuum_needs_no_space_for_expired_rows` in `storage/test_full_disk.py`.

## The same failure after expiries came to only hide rows

An expiry now needs a purge, which the purge task commits 1 to 3 seconds later, and later under load. An erasure that was committed in between copied the hidden rows.
With a 64 MiB segment and 48 MiB free, a `VACUUM` right after the expiry failed with 53100, and took 3.3 s with b7bc9374. The existing tests sleep 3 seconds there, which hid it on an idle machine.
`VACUUM` now runs the purges of the pending expiries first, within its usual deadline. That costs about one round if there are any, and nothing otherwise.
