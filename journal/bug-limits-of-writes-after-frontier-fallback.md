# Two limits of writes by key after the readable frontier has fallen back

**Found by** an independent, model-run test of [that fix](bug-write-by-key-after-frontier-fallback.md).

| how it shows | cause, by reading | test |
| --- | --- | --- |
| After another read in its transaction, an `UPDATE` by key reports 0 rows for a row that its node has shown and a reachable replica has. It is listed. | `include_regressed_rows` cannot change the transaction's cut. | `test_update_in_a_transaction_finds_a_shown_row` |
| Two replicas of a set are down, and the third lags. After a `DELETE` of an absent key, the session's queries of other tables fail with `58R01`. They succeeded before 59aa752d. | `list_skipped_keys` turns the statement into a commit, which follows the unreadable commits of its node. | `test_session_reads_after_a_deletion_of_no_row` |

In the same state, a `DELETE` of an absent key is listed as `skipped_delete` if another session inserts that key just afterwards. That has no test.

**Fix of the second.** If the lookup at the newer cut shows that the key has no row there either, the statement stores no skipped write. That also ends the false `skipped_delete`.
If no reachable replica has that cut for the key, the skipped write stays, and with it the failed queries: the alternative is an update that is neither applied nor listed.

**The first is open, and was not tried.** All reads of a transaction see one cut, and this one lacks the row. An error would refuse a write for a fault, and a write without reading would report a row that
the transaction cannot select.
