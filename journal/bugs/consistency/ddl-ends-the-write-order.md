# DDL published deferred writes out of order

**Found by.** The design of [deferred commits](write-order-beside-a-silent-writer.md), which left this case open. An independent, model-run test found the shared origins.

**Symptom.** A client without a token writes row 2 behind a partition, and row 3 on this side. After its `CREATE TABLE`, others see row 3 alone. Over 16 such clients at one node
share origins, so the DDL also publishes the writes of some of the others.

**Cause.** Other clients' writes can depend on DDL, so all DDL waives the order.

**Why the DDL cannot succeed.** Let another client write the new table. That write depends on the DDL, and the DDL on row 3, which its session had written. No reachable node knows of row 2.
So either row 3 becomes visible without row 2, or a cut is not causally closed, or the other client's writes are hidden or refused until the heal.

**Failed attempt (25a7ee5b, undone).** DDL that removes no name was deferred too, and only a commit that depended on it waived the order. An independent, model-run test found three worse bugs:

- After a deferred `TRUNCATE`, other clients' writes that ran a query went to the old generation, and became conflicts at the heal.
- Another session's `CREATE TABLE IF NOT EXISTS` succeeded, and its query of that table failed with `42P01`.
- Each deferred DDL statement waited 3 s for its visibility.

**Rejected on paper.** Publishing the DDL without the deferred commits. It breaks the causal order of one connection, and a table swap would show an empty table.

**Fix.** The list above lacks a fourth choice: refuse the DDL. rumordb promises that a partition refuses no store's write, and DDL is not one. The client's reads already fail in this state.
So DDL waits for 5 s and then fails with `58R01`, if its client has a silent writer or its token holds a deferred commit (`session/ddl_order.rs`). A new connection with an empty token
depends on neither, and can run it. `WriteOrder::Waived` and its rounds are gone. A stored waiving commit is published after its dependencies, as any other.

- A token can carry a deferred commit to another node. So the session asks the nodes of the token's unpublished commits, or all nodes if one of those is down. If no holder answers,
  the DDL is accepted and waits for the commit as for any unreachable dependency. The order holds either way.
- The overflow origin inherits everything, deferred commits too. DDL that no other origin admits makes the node replace its origins. Reserving an origin for DDL would still have let two DDL statements share their dependencies.

**Cost.** A migration tool without a token, which has written in a region that is now cut off, fails after 5 s instead of succeeding. That includes `CREATE TEMP TABLE`.
DDL whose token has unpublished commits of other nodes costs one more round trip.

**Tests.** `test_ddl_that_no_other_client_uses_keeps_the_write_order`, `test_write_is_not_visible_before_an_earlier_one_after_ddl_of_its_client`, `test_rename_keeps_the_write_order_of_other_clients`,
`test_ddl_with_a_deferred_write_in_its_token_fails_until_the_heal` and `ddl_never_enters_the_overflow_origin_behind_a_deferred_commit`. `consistency/test_deferred_writes.py` has the three bugs of the attempt.
The history checker no longer excuses a wrong order after DDL.
