# VACUUM returned while a dropped temporary table was on disk

**Found by** an independent test of erasure (by a model).

**Symptom.** A temporary table held a copy of a deleted row, and was dropped. `VACUUM` returned without a warning, and the value stayed in its segments for a minute.

**Cause.** An erasure waited only for purged and swept generations. A temporary table skips the recycle bin, so no purge names it.

**Fix.** It also waits for each generation that a removal in its own dependencies has discarded, and lets maintenance remove those without the delay. Later removals do not count, so a steady stream of temporary tables cannot keep it waiting.

**Cost.** `VACUUM` waits for one more checkpoint after such a removal.

**Test.** `storage/test_temporary_table_erasure.py`, with `DROP TABLE` and `TRUNCATE`.
