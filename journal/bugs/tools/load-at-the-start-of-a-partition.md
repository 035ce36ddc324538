# A load in the first seconds of a partition did not end

**Found by:** an independent, model-run test of the operator's tools.

**Symptom.** There was no output for over 4 minutes.

**Cause.** A cut-off node was still listed as up and took chunks, which cannot become visible before the heal.

**Fix.** The load warns after 20 s, and fails after 40 s if fewer nodes are up than at its start. Its message says that all rows are
committed. The first attempt only warned and kept waiting, which would block a scheduled job for the whole partition. A restore does wait,
because it cannot be resumed.

**Tests.** `test_load_at_the_start_of_a_partition_ends`.
