# A backup with many comments could not be restored

**Found by:** an independent, model-run test of backups and loads.

**Symptom.** 2,400 column comments beside 100 wide tables took over 120 s, after which the client gave up.

**Cause.** Each comment was a change of its own, and each change resolves all tables.

**Fix.** All owners and comments are one change. The client has no timeout for that call, and relies on TCP keepalives. Tables, views and
roles are still created one at a time, as they were in the source.

**Tests.** `test_backup_with_many_column_comments_restores`.

## A catalog above 64 MiB

A model's reading of the code found that the whole catalog was one statement, which a protocol message limits. It is now sent as calls of about 4 MiB in one
transaction. Comments count towards the optional entries of a session token, since the restore passes one on.

**Test.** `test_backup_with_a_catalog_above_the_message_limit_restores`.
