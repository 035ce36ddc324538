# A large write took up to 90 times as long after aggregate queries of its connection

**Found by:** an independent test of [the rule of sources](grouped-and-uncertain-scans.md) (by a model). It was a regression of that fix.

**Symptom.** After 32 queries of `sum(quantity)` at different cuts, a `DELETE` of 30,000 rows took 10.9 s instead of 0.18 s. After 1,000 lookups at different cuts, an `UPDATE` of 20,000 rows took 3.3 s.

**Cause.** The comparison with each source computed all sources of all operations again, and read all their rows twice.

**Fix.** A commit groups its operations by source once, so a lookup costs only its own row. It compares a value with at most 16,384 / rows sources, and always with the oldest and the latest.

**Limit.** The comparison with the oldest source finds every value that differs from the selected one. A large commit can therefore miss only an overwrite of the value that the oldest source has shown, or of a row
that is newer than that source and that the compared later ones have read with its current value. Naming all values instead was rejected, because the fallback cut would list each row that is newer than the first aggregate.

**Test.** `writes/test_write_after_many_aggregates.py`.
