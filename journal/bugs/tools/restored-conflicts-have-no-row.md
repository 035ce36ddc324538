# A large conflict stopped a restore, and restored conflicts outlive their rows

**Found by:** an independent test of the fixes of backups (by a model). Both came with the loading of conflicts.

**Symptom.** A backup with a conflict of two 17 MB values failed to restore after its tables, so it had no views or roles. A restored conflict also stays after its row is erased or expired, and `VACUUM` warns about it while its row exists.

**Cause.** A restore sends each conflict as text in one call, and stores it as an archived conflict, which has no link to a row.

**Fix.** A conflict of over 15 MiB is omitted with a warning that names its file. Release 0.3.0 restored no conflicts.

**Failed attempt.** Commit fad3866b linked each restored conflict to the row with its key in the table of its name, and the sweep of an erasure omitted it once that key had a deletion.
An independent test (by a model) showed that this also linked the conflict of a dropped or truncated table to a later row with the same key. `VACUUM` then returned without a warning while the conflict held
the values of a removed row, and the erasure of the new row removed that conflict. A false report of erasure is worse than a needless warning, so the link was removed.

**Open.** A backup must record whether each conflict belongs to the current generation of its table. With that, the link of fad3866b would be correct, but an expiry would still keep the conflict. `VACUUM` warns, and deleting the conflict erases it.

**Tests.** `tools/test_restored_conflict_limits.py`, with four expected failures, and `tools/test_restored_conflicts_of_removed_tables.py` for the attempt.
