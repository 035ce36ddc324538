# A restore during a partition exposed half of a table

**Found by:** an independent, model-run test of backups and loads.

**Symptom.** The command exited with 0, and a restored role counted 637,856 of 900,000 rows until the heal.

**Cause.** Each connection waited for visibility only at its own node, and the commit with the roles and privileges had none of the
connections' tokens.

**Fix.** The tokens are joined at the node of the connection string, which waits for them. Each table's commits and the last one depend on
the joined token.

**Cost.** Such a restore waits for the heal, with a warning. A load [fails after 40 s](load-at-the-start-of-a-partition.md).

**Tests.** `test_restore_during_a_partition_hides_partly_restored_tables`.
