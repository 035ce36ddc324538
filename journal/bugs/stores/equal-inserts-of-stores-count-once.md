# Equal inserts after a read counted once at stores

**Found by** an independent test of the latest fixes (by a model).

**Symptom.** Two stores that each found a counter missing and inserted 1 left a total of 1, without a conflict. So did two tills of one store.

**Cause.** A till's session recorded the missing row, but the outbox entry did not carry it, so the gateway's commit had no `CheckedInserts`.

**Fix.** An entry names those tables in an optional last field, and the gateway marks its commit. The mark covers a whole table of a commit, and equal rows of one commit are no conflict.
So a batch starts a new commit where checked and unchecked inserts into a table alternate, and where a checked row repeats. The replay takes a store's earlier insert as seen by its upsert.

**Cost.** A store that alternates both kinds of insert into one table needs one commit for each transaction.
A table that the store can only insert into has no stamps, so the second copy of a checked insert, from a second gateway across a network partition, is a false `skipped_insert`.
Stamps for those transactions were rejected: they enlarge a commit, so the gateway would refuse large transactions that it takes now.

**Tests.** `stores/test_store_checked_inserts.py`. The false conflict is the expected failure `test_second_copy_of_an_insert_after_a_read_is_no_conflict`.
