# A backup with a grown row cannot be restored

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With `memory_limit_mib = 256`, a row of 15 MB gets seven updates of 3 MB each. The backup succeeds, and its restore into an equal cluster fails with `54000`.

**Cause.** `check_row_growth` skips values below the limit divided by the number of columns, so a row can reach twice the size of the largest commit. A restore must write it in one commit.

**Fix.** If a node refuses a single row of a backup for its size, the restore inserts it with its largest value and with the other large ones empty, and then sets each of those in a commit
of its own (`load/src/large_row.rs`). The option `RESTORE` exempts those updates from `check_row_growth`. The files are unchanged, so earlier backups restore too.

**Cost.** One refused commit for each such row. A row can still grow to twice the limit. With two rows of 54 MB at 256 MiB, the restore succeeded, but its node peaked at 300 MiB, and that of the backup at 324 MiB.
A single value above the limit still needs a higher `memory_limit_mib`.

**Tests.** `test_backup_of_a_grown_row_restores` in `tools/test_backup.py`.
`test_restore_keeps_each_value_of_a_row_above_the_commit_limit` in `tools/test_backup.py`.
