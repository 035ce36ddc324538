# A table copy undid concurrent DDL, and turned concurrent writes into conflicts

**Found by.** Independent tests of clients and of storage (by models). The loss of writes was a known issue.

**Symptom.** A `TRUNCATE`, a `DROP` or a longer retention period from a transaction that was open during a copy committed without effect or conflict. A write of such a transaction, or one that met the copy's commit, became a `dropped_table` conflict. Two simultaneous equal copies left two tables.

**Cause.** The copy checked for earlier changes, but nothing checked the later ones, and to the catalog a copy was a removal like any other.

**Fix.** The copy annotates its source, and its commit fences that at all nodes. See [the design](../../design/copy-fences.md).

**Test.** `tests/system/catalog/test_copies_beside_changes.py`, `test_autocommit_writes_beside_repeated_copies_all_apply` in `tests/system/catalog/test_table_rewrites.py`, and `tests/system/writes/test_copy_interleavings.py`.
