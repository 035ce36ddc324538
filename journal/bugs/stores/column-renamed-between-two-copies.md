# Stores stopped after a column was renamed between two copies

**Found by** an independent test of stores (by a model).

**Symptom.** A table was copied by an `ALTER TABLE`, its filter's column was renamed, and it was copied again. The local copies got no further changes until `ALTER PUBLICATION`, and pending values of such a column were rejected.

**Cause.** A copy declares each column under its current name. The catalog traced a column only if all intermediate copies had kept that name.

**Fix.** It sorts the copies by their cuts, and follows the name through each.

**What stays.** Copies of one transaction and concurrent copies have no order, so a rename in one of them still has no match. A guess could send values to the wrong column.

**A second bug.** A commit omitted a copy that its transaction had replaced by another, and with it the rename. If a new column had taken the name, a pending value went to that column. The commit now keeps
such a copy if it has a renamed column, so the store's transaction is rejected with `42703`. That costs a few catalog entries.

**Wrong test.** The expected failure narrowed a `bigint`, which is refused, so it never reached the second copy. It now uses `SET NOT NULL`, and fails without the fix.

**Tests.** `test_filter_follows_a_column_that_is_renamed_between_two_copies`, and the cases between copies in `stores/test_table_copies_and_erasure.py`.
