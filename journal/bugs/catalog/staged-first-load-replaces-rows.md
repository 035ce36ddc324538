# A staged first load removed the rows of an equal table

**Found by.** An independent test of clients (by a model).

**Symptom.** A transaction created a table and staged 70,000 rows. Its commit turned the rows that another client had committed to an equal table into conflicts.

**Cause.** An adoption replaces the table's generation, and a table without row mutations was no first load, so it skipped the checks of those.

**Fix.** A staged first load is a copy of an empty table: if all nodes are up it fences the table, and it fails with `40001` if an equal one exists. A transaction that fills an equal table later finds its generation replaced, and fails too.

**What remains.** The rows of an equal table at a cut-off node are still listed instead of kept. A table has one generation, and staged rows cannot be in the shared one, where every session could read them.

**Test.** `test_staged_first_load_keeps_the_rows_of_an_equal_table` and `test_append_to_an_equal_table_fails_after_a_staged_first_load` in `tests/system/writes/test_staged_rows.py`.

**Options for the rest.** Only the first was built. The result follows the rule for copies, because the rows lose only across a network partition and are listed, but a small load would keep them.

| option | obstacle |
| --- | --- |
| Refuse a staged first load during an outage. | It loses no row, but the load of `test_staged_first_load_keeps_the_rows_beyond_a_network_partition` then fails with `58R01` on the side with two of three nodes. A network partition must refuse no write. |
| Stage the rows in the shared generation. | An equal table would show them before the commit, and a rollback could not sweep them. |
| Insert the listed rows into the adopted generation after the heal. | They are invisible until then, and two nodes that both do it can undo a later deletion. |
| Let a table read two generations. | It is the complete fix, but changes every scan, lookup, merge and digest. |

Only the last option can be complete. The two sides must each accept their commit without a message, and the staged rows cannot be in the shared generation. So the rows are in two generations at the heal.
The first query of the cut-off client must then show its row, and any later repair comes too late for that.
