# A recent scan is evicted before older ones

**Found by** an independent, model-run test of the [limits of remembered scans](lost-update-after-a-scan-of-other-rows.md).

**Symptom.** A connection scans 32 tables four times each. It then reads a row of another table with a scan, scans four other rows of that table, and updates the first. No conflict lists another session's update in between. This is a regression of b7c46b54.

**Cause.** Above 128 scans, `evict_keyed_scan` in `session/selections.rs` removes the oldest scan of the table with the most scans, even if it is among the last 32 queries.

**Fix.** Only the scans before the last 32 are candidates. No cost.

**Tests.** `test_lost_update_is_listed_after_earlier_scans_of_many_tables` in `writes/test_scans.py`.
