# A pause of 5 s failed an open transaction

**Found by** an independent, model-run test of recent fixes.

**Symptom.** A transaction from before a `TRUNCATE` failed with `40001` after its node had been paused for a few seconds.

**Cause.** One round that the node missed confirmed the DDL, and nobody asked again. Expiries and automatic erasures had the same mistake.

**Fix.** A replica asks in each round until it discards the rows. It keeps the last answer of a node that has stopped answering for a minute. `VACUUM` still waits for no unreachable node.

**Rejected** by reasoning: starting the delay of a minute again after each incomplete answer. A node gives one after each start, so a rolling restart would stop all expiry.

**Cost.** One call to each node in each round of that minute. A node that fails with an old transaction keeps the space in use for a minute longer.

**Tests.** `test_transaction_reads_its_cut_after_a_pause_of_its_node`. The fix of [dropped tables](transaction-loses-a-dropped-table.md) had removed
`test_transaction_from_before_a_discarded_truncate_succeeds_when_it_is_repeated`. It is back, with a node that is cut off for 80 s.
