# Two loads with random keys added up without a conflict

**Found by:** an independent, model-run test of writes.

**Symptom.** Two concurrent runs of `CREATE TABLE` and `INSERT`, with a primary key that defaults to `gen_random_uuid()`, doubled the total without an error or a conflict.
So did a script that drops the table first, in separate commits.

**Cause.** The guards of [first loads](doubled-reload.md) and [reload scripts](doubled-reload-script.md) assumed that a declared key merges the rows of two runs.

**Fix.** They also apply if the default of a key column calls `gen_random_uuid()` or `random()`.

**What stays.** As without a key, first loads across a partition keep the rows of both, now with a `duplicate_table` conflict. Keys that the client generates are not detected.

**Cost.** Such tables share the costs of those guards, also if the statements supply equal keys: a `40001`, a conflict for equal first loads, and `dropped_table` conflicts for one side's inserts after two reloads.

**Tests.** `catalog/test_first_loads.py`.
