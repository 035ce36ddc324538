# Queries and own writes did not follow a table to its copy

**Found by.** Independent tests of clients and of operations (by a model). Adding copies to the random histories of another such test then showed that `RETURNING` values were lost in the same way.

**Symptom.** A lost update across a copy was not listed after a rename, after a `count(*)`, or if the table had no key or got another one. A connection conflicted with its own value after a copy, and the migration of a recreated table failed with a false `40001`.

**Cause.** The queries and own writes stayed under the id of the source. Each write looked for that id by the name of the table, and only some of the searches used it.

**Fix.** A table is followed by its privilege id. Before the first write of a committed copy, all queries, `RETURNING` values and own writes move to its id (`selected_tables.rs`), and the cut of a query tells which generation it has read. If the key hashes differ, the queries become one that counts for all rows. Its values are compared with those of the copy if no other session has written the source since, and are otherwise all listed.

**Rejected.** A `40001` for differing keys. It would also fail the clients that select their rows again before they write them.

**Cost.** With differing keys, a write without a new query can list false conflicts until the source is purged. The first write asks each partition for the writes of the source.

**Limit.** A swap of two tables is still followed by name, because they have no common identity.

**Test.** `tests/system/writes/test_reads_across_copies.py`.
