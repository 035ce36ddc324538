# A backup could not start again after a void commit

**Found by.** An independent, model-run test of recent fixes.

**Symptom.** The cut of a backup has a commit whose only disk is then lost, while all holders of the cut stop. The backup retries for 120 s and fails with `58R01`. A new backup is needed.

**Cause.** Since 30ac5a66, each attempt of `choose_next_cut` opens a new session with the first token. Each such session gets the one error for the void commit.

**Fix.** The session first reads once outside its transaction, which removes the void commit from its token. The backup prints that error as a warning.

**Cost.** One more call for each new cut.

**Test.** `test_backup_succeeds_after_the_loss_of_the_disk_of_its_node` in `tools/test_backup.py`.
