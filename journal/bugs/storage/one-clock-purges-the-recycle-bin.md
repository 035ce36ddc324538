# The jumping clock of one node purged the recycle bin

**Found by.** An independent test of storage (by a model).

**Symptom.** A node whose clock was two days behind truncated a table, and its clock then jumped two days ahead. The rows were purged within 15 s.

**Cause.** The age was the lower of two, and that clock had falsified both: the wall age at its start, and the cluster clock's age at its end.

**Fix.** The age ends at the wall time of a majority. It starts at the removal's timestamp, which no slow clock lowers, or at the majority's time when the purging process first saw the table, if that is earlier.
The stored times alone cannot decide: a slow clock with a later jump leaves the same ones as a cluster clock that has long been ahead.

**Cost.** While the cluster clock is ahead, a restart of the purging node can keep a table for up to 24 hours more.

**Test.** `test_jumping_clock_of_one_node_keeps_the_recycle_bin`.
