# VACUUM keeps the deleted values of a discarded table in the log

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A row is deleted, and its table is then truncated or dropped. A `VACUUM` 70 s later returns without a warning, but the values stay in the commit logs of the writer and its mirrors.
Within the first minute it erases them.

**Cause.** `Storage::needs_erasure` looks for deletions only in stored tables. So `erase_deleted_values` commits no erasure, and `retire_log_files` retires no file. The automatic erasure uses the same check.

**Fix.** None yet.

**Tests.** `test_vacuum_erases_a_row_that_was_deleted_before_a_truncate` in `test_tool_limits.py`.
