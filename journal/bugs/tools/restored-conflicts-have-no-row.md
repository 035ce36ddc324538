# A large conflict stopped a restore, and restored conflicts outlive their rows

**Found by:** an independent test of the fixes of backups (by a model). Both came with the loading of conflicts.

**Symptom.** A backup with a conflict of two 17 MB values failed to restore after its tables, so it had no views or roles. A restored conflict also stays after its row is erased or expired, and `VACUUM` warns about it while its row exists.

**Cause.** A restore sends each conflict as text in one call, and stores it as an archived conflict, which has no link to a row.

**Fix.** A conflict of over 15 MiB is omitted with a warning that names its file. Release 0.3.0 restored no conflicts.

A restored conflict also names the generation and the key of its row, in trailing bytes that earlier releases ignore. The sweep of an erasure omits it once that key has a deletion, and `VACUUM` does not warn while the row exists.
A conflict with a removal, such as `dropped_table` or `missing_row`, names no row, because a deletion does not erase it in the original cluster either.

**Cost.** An erasure reads the row of each restored conflict. A backup does not say from which generation a conflict is, so one from before a `TRUNCATE` is erased with a later row of the same key.

**Open.** An expiry does not remove a restored conflict, and `VACUUM` then warns. A row that is missing without a deletion may also be one of a truncated table, whose conflict must stay.

**Tests.** `tools/test_restored_conflict_limits.py`, where the expiry is an expected failure.
