# A reload forgot its DROP

**Found by.** An independent, model-run test of recent fixes.

**Symptom.** A job runs `DROP TABLE IF EXISTS` and then `BEGIN; CREATE TABLE` without a key. Another run creates and fills the table before that `COMMIT`. The table gets the rows of both, without a conflict.

**Cause.** Since efd30471, a commit forgets each dropped name that the committed catalog has, also if a concurrent run has created it. Its `CREATE TABLE` then starts no generation.

**Fix.** A transaction forgets those names at its first DDL statement, not at its commit. This costs nothing.

**Test.** `test_reload_replaces_a_load_that_precedes_its_commit` in `catalog/test_reloads.py`.
