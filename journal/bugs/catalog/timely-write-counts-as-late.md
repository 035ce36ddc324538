# A write under the new name of a table counts as a late one

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** A transaction read before a rename, or a connection selected a row then, and wrote under the new name. A later `TRUNCATE` listed that write and the later ones of its node, also after a copy in the same transaction. It listed none before 20d54c75.

**Cause.** `Storage::summarize_writes` infers the name that a write has used from its read cut, which can precede the rename.

**Fix.** If the read cut would give the wrong answer, the commit adds a *name marker* to it: an entry of a synthetic origin that is derived from the rename.
Its sequence tells which name the write has used. No commit has that origin, so no format and no rule of replay changes.

**Cost.** One more entry in the read cut of such a commit.

**Test.** `test_inserts_under_the_new_name_are_no_conflicts_of_a_truncate` and `test_update_under_the_new_name_is_no_conflict_of_a_truncate` in `catalog/test_rotations.py`.
