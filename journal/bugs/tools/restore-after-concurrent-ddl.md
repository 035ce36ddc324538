# A backup could not be restored after concurrent DDL

**Found by:** an independent, model-run test of backups and loads.

**Symptom.** After concurrent `CREATE INDEX x` and `CREATE TABLE x` the restore failed with 42P07. After concurrent drops of all columns of
a table without a key it failed with 42703.

**Cause.** The merge let an index and a relation share a name, and the restore did not. `COPY` accepted the hidden key only beside another
column.

**Fix.** The restore gives such an index the name `x_conflict_1`, with a warning, so existing backups work. An Arrow `COPY` accepts the
hidden key alone.

**Tests.** `test_backup_after_concurrent_ddl_restores`.
