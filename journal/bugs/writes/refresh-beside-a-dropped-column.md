# A refresh beside `DROP COLUMN` was listed twice

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** An upsert that raises the retention time had two equal `dropped_column` conflicts. It began with commit 2bab5967.

**Cause.** It was stored as an update and an upsert without assignments, and each was listed.

**Fix.** It is one upsert again, which [stores its branch](unlisted-upsert-values.md). That saves an operation. Stored pairs keep both conflicts.

**Test.** `test_upsert_beside_a_dropped_column_is_listed_once` in `writes/test_upserts.py`.
