# `VACUUM` keeps the own assignments of a connection that deletes after a lost update

**Found by** an independent, model-run test of earlier reads.

**How it showed.** A connection read a value, and another session incremented it. The connection then set another column and deleted the row, in one transaction or two.
After `VACUUM`, its own assignment remained as a `missing_row`. The rows were right.

**Cause.** `Deletions::is_erased` keeps each operation of the row that the cut of an earlier read lacks, whatever its column. Unlike `follows_earlier_read`, it does not exempt
the deleting commit. Earlier reads (dfb01489) introduced this.

**Fix.** Open.

**Test.** `test_vacuum_erases_the_assignment_of_the_deleting_transaction` in `test_earlier_reads_and_readable_times.py`.
