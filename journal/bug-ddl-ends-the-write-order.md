# Open: DDL publishes deferred writes out of order

**Found by.** The design of [deferred commits](bug-write-order-beside-a-silent-writer.md), which left this case open. An independent, model-run test found the shared origins.

**Symptom.** A client without a token writes row 2 behind a partition, and row 3 on this side. After its `CREATE TABLE`, others see row 3 alone. Over 16 such clients at one node
share origins, so the DDL also publishes the writes of some of the others.

**Cause.** Other clients' writes can depend on DDL, so all DDL waives the order.

**Why no complete fix exists.** Let another client write the new table. That write depends on the DDL, and the DDL on row 3, which its session had written. No reachable node knows of row 2.
So either row 3 becomes visible without row 2, or a cut is not causally closed, or the other client's writes are hidden or refused until the heal.

**Failed attempt (25a7ee5b, undone).** DDL that removes no name was deferred too, and only a commit that depended on it waived the order. An independent, model-run test found three worse bugs:

- After a deferred `TRUNCATE`, other clients' writes that ran a query went to the old generation, and became conflicts at the heal.
- Another session's `CREATE TABLE IF NOT EXISTS` succeeded, and its query of that table failed with `42P01`.
- Each deferred DDL statement waited 3 s for its visibility.

**Rejected on paper.** Publishing the DDL without the deferred commits. It breaks the causal order of one connection, and a table swap would show an empty table.

**Tests.** Expected to fail: `test_ddl_that_no_other_client_uses_keeps_the_write_order`, `test_write_is_not_visible_before_an_earlier_one_after_ddl_of_its_client`,
`test_rename_keeps_the_write_order_of_other_clients`. `test_outage_definitions.py` has the three bugs of the attempt.
