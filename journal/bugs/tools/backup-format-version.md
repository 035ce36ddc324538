# The first release restored a newer backup wrongly

**Found by:** an independent, model-run test of backups and loads, as a lead.

**Symptom.** Release 0.1.0 exited with 0, and a view over a renamed column read another column. That was observed in an independent test and not
repeated for the fix.

**Cause.** The catalog had gained fields, which that release ignores, without a new format version.

**Fix.** Backups have version 2. Version 1 is still read.

**Tests.** `test_backup_has_a_version_that_the_first_release_refuses`; `test_backup_of_commit_629d09a_restores`.
