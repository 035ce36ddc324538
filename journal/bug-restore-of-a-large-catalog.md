# A backup with many comments could not be restored

**Found by:** an independent, model-run test of backups and loads.

**Symptom.** 2,400 column comments beside 100 wide tables took over 120 s, after which the client gave up.

**Cause.** Each comment was a change of its own, and each change resolves all tables.

**Fix.** All owners and comments are one change. The client has no timeout for that call, and relies on TCP keepalives. Tables, views and
roles are still created one at a time, as they were in the source.

**Tests.** `test_backup_with_many_column_comments_restores`.
