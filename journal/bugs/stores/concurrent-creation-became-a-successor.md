# A concurrent `CREATE TABLE` became the successor of a published table

**Found by** an independent test of stores (by a model). Release 465115b8 does not have it.

**Symptom.** While the owner renamed `items` to `products`, a role with only `CREATE` created `products` with the same columns and committed last. All stores then read that role's rows.

**Cause.** The renamed table had lost its name to the later claim, and the replay took that for a commit that passes the name on.

**Fix.** A commit releases a name only if it renames or drops the table that has it.

**Test.** `test_concurrent_creation_does_not_replace_a_renamed_table` in `stores/test_successor_tables.py`.
