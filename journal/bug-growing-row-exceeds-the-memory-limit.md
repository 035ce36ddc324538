# Updates of one growing row took a node past its memory limit

**Found by** an independent, model-run test of the core.

**Symptom.** With `memory_limit_mib = 256`, twelve statements each set another column of one row to 10 MB. All succeed, and a node reaches 400 MiB. With more columns it passed
512 MiB, where the test ended it. The same values in twelve rows stay within the limit. Reconciling a row of 120 MB after a partition took 373 MiB.

**Cause**, not confirmed. Only the size of a commit is limited, not that of the resulting row. The lookup before a write and the key's summary both hold
the whole row, and `KeyBatch` cannot divide the work for one key.

**Fix.** None yet.

**Test.** `test_updates_of_large_values_stay_within_the_memory_limit`.
