# `VACUUM` keeps the own assignments of a connection that deletes after a lost update

**Found by** an independent, model-run test of earlier reads.

**How it showed.** A connection read a value, and another session incremented it. The connection then set another column and deleted the row, in one transaction or two.
After `VACUUM`, its own assignment remained as a `missing_row`. The rows were right.

**Cause.** `Deletions::is_erased` keeps each operation of the row that the cut of an earlier read lacks, whatever its column. Unlike `follows_earlier_read`, it does not exempt
the deleting commit. Earlier reads (dfb01489) introduced this.

**Fix.** By version 4 of the conflict rule, a deletion keeps an update only if that assigns a column with an earlier read, and never an operation of its own commit. An upsert that has
found its row counts as an update. Deletions of version 3 erase as before, because some replicas have already rewritten their segments.

**Cost.** New versions of the peer protocol (7), the data directory (5), the storage log (6) and the entries of the commit log (5).

**Limit.** If the connection has incremented the changed value itself in an earlier commit, that amount can stay as a `missing_row`.

**Test.** `test_vacuum_erases_the_assignment_of_the_deleting_transaction` and `test_vacuum_keeps_only_the_write_that_the_deleting_connection_has_not_read` in `writes/test_earlier_reads.py`.
