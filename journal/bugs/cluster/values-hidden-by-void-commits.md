# Four ways to lose a value that a void commit had hidden

**Found by** an independent test of histories (by a model). The case of stores was a known issue.

**Symptom.** A `DO NOTHING` after a void deletion was in no row and no conflict. `VACUUM` erased a hidden value's conflict. Two increments made a
hidden value disappear. A store's edit overwrote one unlisted.

**Cause.** The rule for void commits skipped inserts and the commits of stores. The erasure used the plain cut of a deletion. A key keeps two writers
of each origin, so increments displaced the hidden one.

**Fix.** The search computes the hidden writers once for each operation, and conditional inserts, increments and the erasure all use them. An
increment displaces no hidden writer. Stores are no longer exempt.

**Cost.** After a gateway's disk is lost, the edits that a store has made on a copy with the void commits list false conflicts.

**Test.** `test_insert_after_a_void_deletion_is_kept_or_listed`, `test_vacuum_keeps_the_conflict_of_a_value_that_a_void_commit_has_hidden`,
`test_hidden_value_is_listed_after_two_increments_and_an_assignment`, `test_value_that_a_void_commit_of_another_client_has_hidden_is_listed`
