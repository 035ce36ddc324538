# VACUUM fails while reclamation pauses

**Found by** an independent, model-run test of storage maintenance.

**Symptom.** A segment of 64 MiB has deleted rows, and nine rows in ten have just expired. 48 MiB are free. Beside a table with frequent expiries and 2,000 keys of
60 or 200 upserts, `VACUUM` fails with `53100` for up to 13 s. Without the upserts, or before commit 48f3a7f5, it succeeds.

**Cause.** The erasure [copies the expired rows](vacuum-copies-expired-rows.md) and fails. `reclaim_segment` should then free them, but during the pause of
`SegmentChecks::reset_if_due` the segment still counts as checked.

**Fix.** Reclamation pauses only while [disk space is ample](vacuum-copies-expired-rows.md), with the cost described there.

**Test.** `test_vacuum_frees_expired_rows_beside_refreshed_keys` in `storage/test_full_disk.py`.
