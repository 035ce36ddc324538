# The audit log omitted denials and large deletions of conflicts, and recorded a refused `VACUUM`

**Found by:** an independent test of access (by a model).

**Symptom.** A denied `pg_terminate_backend`, `COPY` from a file or write to a system table left no record, nor did the deletion of 100,001 conflicts. The `VACUUM` of an ordinary role, which only warns, was recorded as a command.

**Cause.** Records were derived from the result of `execute_plan`. Planning and the stream of rows fail outside it, a large deletion commits inside it, and a warning is a success.

**Fix.** A denial is recorded where any statement ends or fails to be planned. A deletion records each part before its commit, and `VACUUM` records itself where it has erased.

**Tests.** `catalog/test_audit_events.py`.
