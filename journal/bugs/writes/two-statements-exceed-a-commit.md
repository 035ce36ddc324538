# Two statements that each fit failed at `COMMIT`

**Found by.** An independent test of clients (by a model).

**Symptom.** Two updates of 26,000 rows succeeded, and their commit failed with `54000`, although larger ones worked.

**Cause.** The choice between one commit and a copy looked only at the statement's own size.

**Fix.** It adds the encoded size of the transaction's earlier writes. That is measured only once their size in memory, an upper bound, no longer fits, and once for each mutation.

**Test.** `test_transaction_of_two_updates_that_each_fit_in_a_commit_succeeds` in `tests/system/writes/test_staged_rows.py`.
