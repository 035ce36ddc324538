# A resent insert empties the values of a restored row

**Found by** an independent, model-run test of the restore of [grown rows](restore-of-a-grown-row.md).

**Symptom.** A restore divides a row of 34 MB at `memory_limit_mib = 256`, and loses the reply to the `COMMIT` of its insert. It succeeds at another node, but up to five of the six values are
empty, and a `duplicate_key` conflict lists them. The first node was paused behind a proxy and committed later, or its clock was 30 s ahead and it was killed.

**Cause.** `divide_refused_rows` in `load/src/upload.rs` sends the insert again although it may have committed. Two identical inserts count once only if no update lies between their timestamps.

**Fix.** That insert is not sent again if it may have committed.

**Cost.** The restore then fails with `40003`, and must be repeated.

**Tests.** `test_restore_keeps_the_values_of_a_row_whose_insert_is_resent` in `tools/test_backup.py`.
