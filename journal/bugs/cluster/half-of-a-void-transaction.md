# Half of a void transaction applied

**Found by.** An independent, model-run test of layout changes and lost disks.

**Symptom.** A dead node returned with a void `BEGIN; TRUNCATE; INSERT; COMMIT`. Its rows were listed as lost, and 15 s later the healthy
table was empty.

**Cause.** Any node that held a void catalog entry committed it again, alone, because a replica might have discarded the rows of a dropped
table.

**Fix.** Void DDL stays void. A replica discards rows only for a `DROP` or `TRUNCATE` that is in the stable frontier. Only if that becomes
void afterwards is it committed again, since the table is unreadable without it. That needs a partition of over a minute, and the loss of
both logs.

**Cost.** A replica's digest, export and `row_count` depend only on its commits, so they still omit the rows that a void `DROP` has seen.
The scrub covers them.

**Test.** `void_ddl_that_a_replica_holds_does_not_apply` and `replicas_keep_the_rows_of_a_void_truncation` in the simulator;
`test_transaction_of_a_returned_dead_node_applies_whole_or_not_at_all`.

**A second fix.** A model-run test of the first showed that a partition of 9 s suffices, if both logs are lost over a minute later. A
replica now discards rows only once the `DROP` is on two replicas of every partition, or if its own node committed it. So the repetition
needs a damaged log at an isolated node, or rows that an earlier release discarded. In a partition, only that node frees its disk before the
heal. The test is `test_void_reload_does_not_empty_a_table_after_a_long_outage`.

**A third fix.** The node's own exception let a void reload empty a table, if it kept its replicas and lost its log and the other disks of its region
(`test_void_reload_does_not_empty_a_table_at_its_own_node`). Only a node with a full disk now discards early.

**A fourth fix.** Such a replica now counts as damaged, so the scrub sets it aside and refills it from a peer that has the rows
(`test_void_reload_does_not_empty_a_table_after_a_full_disk`). The DDL is repeated only if all replicas of a partition have discarded them, since no copy is then left.
The refill needs disk space, and void rows that no peer has pulled yet stay only in the directory `damaged`.
