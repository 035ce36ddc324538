# Open: some discarded values of upserts are not listed

**Found by** a model's comparison of `docs/guarantees.md` with the promises.

**Symptom.** An upsert meets a concurrent insert, so that only its assignments apply. No `skipped_insert` lists

1. its inserted NULLs, and the defaults of the columns that it omits, or
2. any of its values, if it could not read its key and an earlier upsert of its node has met the same row.

**Cause.** `storage/src/conflicts/upserts.rs` omits both on purpose. The row is that of the statements in their replay order, in which PostgreSQL discards the same values.

**Fix.** None, because each lists writes that have lost nothing.

1. Commit 2d2df9b9 listed the defaults. Two upserts of different counters then conflicted for each new key, which [was a bug](listed-defaults-of-upserts.md). A NULL is also what an omitted column without a
   default stores, and what an ORM sends for an unset field. To list only the NULLs that a statement names was not tried.
2. The node's first upsert has inserted the row there, so at a connected node the later ones would have found it and updated it. A statement that cannot read has not learnt its branch. To list each one that has not seen
   the first would give a new key one conflict for each connection of a cut-off store. That was rejected by reasoning, and not tried.

**Tests.** `test_discarded_null_or_default_of_an_upsert_is_listed` and `test_unread_upserts_of_two_clients_of_one_node_are_both_listed` in `writes/test_upsert_conflicts.py` are expected to fail.
A fix of the first also changes the case `null` of `test_concurrent_counter_upserts_list_only_discarded_values`, and `test_concurrent_upserts_of_different_counters_do_not_list_defaults`.
