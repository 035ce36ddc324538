# Two limits of writes by key after the readable frontier has fallen back

**Found by** an independent, model-run test of [that fix](write-by-key-after-frontier-fallback.md).

| how it shows | cause, by reading | test |
| --- | --- | --- |
| After another read in its transaction, an `UPDATE` by key reports 0 rows for a row that its node has shown and a reachable replica has. It is listed. | `include_regressed_rows` cannot change the transaction's cut. | `test_update_in_a_transaction_finds_a_shown_row` |
| Two replicas of a set are down, and the third lags. After a `DELETE` of an absent key, the session's queries of other tables fail with `58R01`. They succeeded before 59aa752d. | `list_skipped_keys` turns the statement into a commit, which follows the unreadable commits of its node. | `test_session_reads_after_a_deletion_of_no_row` |

In the same state, a `DELETE` of an absent key is listed as `skipped_delete` if another session inserts that key just afterwards. That has no test.

**Fix of the second.** If the lookup at the newer cut shows that the key has no row there either, the statement stores no skipped write. That also ends the false `skipped_delete`.
If no reachable replica has that cut for the key, the skipped write stays. Its commit, like any other at that node, followed the unreadable ones in its origin.
So a node now replaces its origins once commits that were readable have no reachable replica (`writer.rs`). The queries of a session that has not read those commits then succeed.

**Cost.** Each replacement of the origins adds an entry to the version vectors for each new origin that takes a commit.

**The first is open.** All reads of a transaction see one cut, and this one lacks the row. An error would refuse a write for a fault, and a write without reading would report a row that
the transaction cannot select.

**Tried in 9a9ecf8c, and undone.** The first read of a transaction block that may write included the regressed commits, if a responsive replica of each set held them. The cases passed, but each such
transaction then depended on commits with one reachable copy. An independent, model-run test found two regressions in the default mode of psycopg:

- a session that only read old rows failed with `58R01` once that copy failed (`test_session_reads_old_rows_after_a_transaction_beside_regressed_commits`);
- at a restarted node, [a transaction depended on a whole backlog](transaction-after-a-restart-while-reconciling.md).

**A write that returns stored values.** A write without them is accepted unread. One with `RETURNING` of a stored value still reported 0 rows, which an application takes for a missing row. Such a statement needs a read,
so no promise forbids an error. It now fails with `40001`, and the session's token gains the regressed commits, so that the next attempt finds the row (`test_write_that_returns_a_shown_row_succeeds_in_the_second_attempt`).

**Tests.** Also `test_session_reads_after_writes_beside_commits_without_a_replica`. The case `second_statement` and `test_transaction_reads_and_updates_all_shown_rows` are expected failures.
