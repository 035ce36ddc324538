# A refresh beside `DROP COLUMN` is listed twice

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** An upsert that raises the retention time has two equal `dropped_column` conflicts. It began with commit 2bab5967.

**Cause.** It is stored as an update and an upsert without assignments, and each is listed.

**Status.** Open.

**Test.** `test_upsert_beside_a_dropped_column_is_listed_once` in `test_conflict_and_repair_gaps.py`.
