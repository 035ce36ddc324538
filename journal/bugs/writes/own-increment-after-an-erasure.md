# `VACUUM` lists an own increment of a deleted row

**Found by** `check_history.py`, seeds 93101 and 93102, in model-run tests. The record of the second led to a directed case.

**How it shows.** A connection scans a table, another session runs `VACUUM`, and the connection increments a row twice and deletes it. After the next `VACUUM`, the first amount is a `missing_row`. The rows are right.

**Cause.** The cut of the scan is discarded, so the deletion names the value as an earlier read, with only the last own increment. `follows_earlier_read` in `erasure/rule.rs` keeps the other.

**Fix.** Open; none was tried. The link to the first increment is in the second, which an earlier rewrite can already have erased, so replicas could disagree.

**Test.** `test_vacuum_erases_the_own_increments_of_a_row_that_was_selected_before_another` in `writes/test_earlier_reads.py`.
