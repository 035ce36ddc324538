# `VACUUM` listed an own computed value of a deleted row

**Found by** `check_history.py`, in model-run tests.

**How it showed.** A connection scans a table, computes a new value from a stored one, and deletes that row after another session's `VACUUM`. The next `VACUUM` kept the computed value as a `missing_row`. The rows were right.

**Cause.** The `VACUUM` discards the cut of the scan, so the deletion cannot compare the values, and names them all as earlier reads. Only the session's last increment counted as seen.

**Fix.** The session also remembers its last commit that has computed each value from an unchanged one. An earlier read has one entry for each of the two commits, and a commit counts as seen if any entry of the
value names it. Older commits have at most one distinct entry for a value, so their conflicts stay the same. Adding the commit to the cut was rejected, because that also adds other sessions' writes of the same origin.

**Test.** `test_vacuum_erases_the_own_computed_value_of_a_selected_and_deleted_row` and `test_only_a_write_of_another_session_around_an_own_computed_value_is_listed_after_a_vacuum` in `writes/test_earlier_reads.py`.
