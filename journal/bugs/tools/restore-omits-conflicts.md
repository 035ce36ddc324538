# A restore does not load `system.conflicts`

**Found by:** a review of the manual's stated limits against the promise that no concurrent write is silently lost.

**Symptom.** A value that had lost a conflict was in the backup's directory, but in no table of the restored cluster.

**Cause.** Conflicts are derived from operations, and a backup has only rows.

**Fix.** A whole restore writes them to the archive of conflicts, before the roles. Each value gets a type whose text equals the JSON of the backup, so the restored rows are identical, also for backups of earlier releases.

**Cost.** One transaction for each 512 KiB of conflicts, on one connection.

**Test.** `tools/test_restored_conflicts.py`.
