# A transaction at a restarted node depended on a backlog that the node had never shown

**Found by** an independent, model-run test of 9a9ecf8c, which caused it.

**Symptom.** A node restarts while it fetches another node's backlog. A client there runs `BEGIN`, a `SELECT` and an `INSERT`. Other clients do not see the row until the backlog has arrived.
If the link to the backlog's node fails again, all queries of that client fail with `58R01`, without a token also on new connections.

**Cause**, by reading. `once_readable` starts as the newest stored frontier, so `View::regressed_cut` has the whole backlog. That commit added it to the first read of each transaction block that may write.

**Fix.** That part of 9a9ecf8c is undone. Cost: [a write by key after a transaction's first read](limits-of-writes-after-frontier-fallback.md) can miss a shown row again.

**Test.** `test_transaction_stays_independent_of_a_backlog_that_its_node_has_not_shown` in `consistency/test_visibility.py`.
If the backlog changes a table's definition, the transaction's read of that table failed without a further fault: `test_transaction_reads_a_table_that_a_backlog_truncates`.
