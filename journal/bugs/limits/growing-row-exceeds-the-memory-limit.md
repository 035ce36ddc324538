# Updates of one growing row took a node past its memory limit

**Found by** an independent, model-run test of the core.

**Symptom.** With `memory_limit_mib = 256`, twelve statements each set another column of one row to 10 MB. All succeed, and a node reaches 400 MiB. With more columns it passed
512 MiB, where the test ended it. The same values in twelve rows stay within the limit. Reconciling a row of 120 MB after a partition took 373 MiB.

**Cause.** Only the size of a commit was limited, not that of the resulting row. The lookup before a write and the key's summary both hold the whole row.
The peak grew with the row, from 83 MiB at 10 MB to 257 MiB at 80 MB, where an update of an integer column took 195 MiB.

**Fix.** An `UPDATE`, upsert or partial load fails with `54000` if it would grow a row beyond the size of the largest commit, an eighth of the memory limit. Only a
value above that size divided by the number of text and byte columns needs the check, which reads the row. So smaller values can add the same size again.

**Cost.** One more lookup for each such value. Rows between an eighth and a third of the limit used to grow without harm, and no longer can.

**Open.** A write that cannot read its row is accepted, and concurrent writes are checked separately. So a row can still outgrow the limit during a partition.
Storing a row's columns separately was not tried.

**Tests.** `test_updates_of_large_values_stay_within_the_memory_limit` and `test_row_grows_up_to_an_eighth_of_the_memory_limit`.
