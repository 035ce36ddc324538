# A large conflict stopped a restore, and restored conflicts outlive their rows

**Found by:** an independent test of the fixes of backups (by a model). Both came with the loading of conflicts.

**Symptom.** A backup with a conflict of two 17 MB values failed to restore after its tables, so it had no views or roles. A restored conflict also stays after its row is erased or expired, and `VACUUM` warns about it while its row exists.

**Cause.** A restore sends each conflict as text in one call, and stores it as an archived conflict, which has no link to a row.

**Fix.** A conflict of over 15 MiB is omitted with a warning that names its file. Release 0.3.0 restored no conflicts.

**Open.** The erasure needs a restored conflict that belongs to its key, which is a new kind of write. That was not built. `VACUUM` warns, and deleting the conflict erases it.

**Tests.** `tools/test_restored_conflict_limits.py`, with two expected failures.
