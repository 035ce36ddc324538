# A backup with a grown row cannot be restored

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With `memory_limit_mib = 256`, a row of 15 MB gets seven updates of 3 MB each. The backup succeeds, and its restore into an equal cluster fails with `54000`.

**Cause.** `check_row_growth` skips values below the limit divided by the number of columns, so a row can reach twice the size of the largest commit. A restore must write it in one commit.

**Fix.** None yet.

**Tests.** `test_backup_of_a_grown_row_restores` in `test_tool_limits.py`.
