# The copy of a row from an upgrade survives an erasure (open)

**Found by:** an independent, model-run test of upgrades, as a lead; reproduced later.

**Symptom.** An upgraded node assigns a row's retention column, and an older node then deletes the row. After the upgrade and a `VACUUM`, a `concurrent_delete` conflict still
has all columns, instead of only the assigned one. An `expired_row` conflict appears too. A deletion that precedes the update, or has seen it, leaves no such conflict.

**Cause.** The update starts with a [copy of the row](expiry-during-an-upgrade.md). A deletion erases only the operations that it has seen. By that rule the copy also stays
on disk if the deletion precedes it.

**Rejected by reasoning.** Letting any deletion erase copies. An erasure examines only the deletions since the last finished one. If the deletion is in one erasure and the copy
in the next, a replica that runs both at once would erase the copy, and the others would not. A fix must make copies trigger an erasure too, with a new version of the rule. It was not built.

**Test.** `test_vacuum_erases_the_copy_of_a_concurrently_deleted_row`, an expected failure.
