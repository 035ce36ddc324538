# A table copy discarded the conflicts of its transaction's earlier writes

**Found by.** An independent test of clients (by a model).

**Symptom.** An `INSERT` replaced a row, and an `ALTER TABLE` of the same transaction copied the table. No conflict listed the replaced row.

**Cause.** The commit dropped all writes to a generation that it ended. That suits a `TRUNCATE`, but a copy has their effect.

**Fix.** The commit keeps the writes to the source of a copy, also between two copies, and its removal counts as having seen its own commit. Their conflicts are then those of any table in the recycle bin.

**Wrong guess.** A removal without a read cut stands for the dependencies of its commit, which seemed to include the commit. They do only if the session has seen all earlier commits of its origin. So the annotation of the copy extends the cut, which is sound because the fence at its own node never expires.

**Cost.** Such a commit holds the writes and the copy. Until all nodes are upgraded, the copy fails with `0A000` after a write of its own transaction.

**Test.** `test_insert_before_a_table_copy_lists_the_row_that_it_replaces` and `test_insert_between_two_table_copies_lists_the_row_that_it_replaces` in `tests/system/catalog/test_copies_beside_changes.py`.
