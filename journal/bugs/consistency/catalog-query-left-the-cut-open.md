# pg_dump listed the tables of one moment and read the rows of another

**Found by** an independent test of connectors (by a model).

**Symptom.** At a recovering node, `pg_dump` exited with 0 and lacked 25 of 1,000 rows. Beside another session's temporary tables, SQLAlchemy's
reflection missed a row without any fault.

**Cause.** A query of the catalog left the cut open if the node was not ready or its catalog had any DDL outside the cut, and nothing compared the
later cut with the listing.

**Fix.** The query waits up to 350 ms for that DDL and fixes the cut. Otherwise the transaction remembers the catalog, and its next read fails with
`40001` if its cut has later DDL on a permanent relation. `system.tables` and `system.columns` follow the same rule.

Failing the catalog query itself was rejected, because drivers send such queries before a write, which no fault may refuse.

**Cost.** The first catalog query of a read-write transaction waits 350 ms while its node has DDL that no cut can include.

**Test.** `test_pg_dump_at_a_recovering_node_has_one_cut`, `test_reflection_fixes_the_cut_beside_unrelated_ddl`
