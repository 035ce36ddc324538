# A session listed a table, and its next query did not find it

**Found by** the full CI, once, in `test_large_write_of_a_returned_dead_node_has_its_rows`.

**Symptom.** `to_regclass('sales')` returned the table. The session's next statement, `SELECT count(*) FROM sales`, failed with `42P01`.

**Cause.** Outside `BEGIN`, a query of the catalog lists the node's newest catalog and reads no cut. A query of rows uses the definitions at its cut. So DDL that has reached the node, but is not readable yet,
was listed and then undefined. The original case did not recur in 11 runs, 8 of them with four clusters on one core. DDL that depends on a commit beyond a network partition shows the error in every run.

**Fix.** The session remembers the versions of the catalogs that it has listed. If a statement would fail for an unknown table or column, and its cut lacks listed DDL on its relations, it waits until that DDL is readable.
It fails with `58R01` at its deadline. Only statements that failed before are affected.

Adding the listed DDL to the token was rejected, because all queries of that session would then fail until a heal. Listing only readable DDL would hide tables that a writer can use.

**Cost.** While such DDL stays unreadable, the error takes 8.5 s.

**Limit.** A query that is valid with the earlier definition still reads that, and so does a transaction that already has a cut.

**Test.** `consistency/test_listed_definitions.py`. The test of the dead node is unchanged: its first count after `to_regclass` must be complete.
