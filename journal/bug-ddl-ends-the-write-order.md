# Any DDL published its client's deferred writes out of order

**Found by.** The design of [deferred commits](bug-write-order-beside-a-silent-writer.md), which left this case open.

**Symptom.** A client without a token wrote row 2 behind a partition, and row 3 on this side. After its `CREATE TABLE`, even a temporary one, others saw row 3 alone.

**Cause.** Other clients' writes can depend on DDL, so all DDL waived the order at once.

**Fix.** DDL is deferred like any write. The order is waived only by a commit that has no silent writers and really depends on unpublished DDL.

**What stays, and why.** Let another client write the new table. That write depends on the DDL, and the DDL on row 3, which its session had written. No reachable node knows of row 2.
So either row 3 becomes visible without row 2, or a cut is not causally closed, or the other client's writes are hidden or refused until the heal. The first harms only the client without a token.
DDL that drops or renames something still waives at once: statements are bound to the newest catalog first, so others could read the table under neither name. So does a change of a retention policy.

**Rejected on paper.** Publishing the DDL without the deferred commits. It breaks the causal order of one connection, and a table swap would show an empty table.

**Cost.** Until the heal or such a write, other clients' queries do not see the new table, column or `TRUNCATE`, although `pg_catalog` does. The DDL waits its 3 s for visibility, and gets a notice.

**Tests.** `test_ddl_that_no_other_client_uses_keeps_the_write_order`, `test_reload_beside_a_silent_writer_becomes_visible_with_the_earlier_writes`,
`test_renamed_table_stays_readable_beside_a_silent_writer`. `test_write_is_not_visible_before_an_earlier_one_after_ddl_of_its_client` is the case that stays, and is expected to fail.
