# A repeated join waited for a hung disk

**Found by:** an independent test of the latest fixes (by a model). Release 0.3.0 has it too.

The second run of a sum over a price waited until its timeout at a node whose disk hung, although two healthy nodes had the data.

**Cause.** The build created its file for slopes on a query thread, and would also have written and closed it there. The spilled dimension columns use the same kind of file.

**Fix.** A thread of each such file creates, writes and closes it. A write enters a queue of 2 MiB, which also serves reads. It fails if that queue is full and the disk has completed nothing for 5 s.

**Cost.** Each write copies its bytes once more. A build with more slopes than the queue holds blocks its threads for up to 5 s, and then keeps no slopes. Reads of a hung disk still block, as those of segments do.

**Tests.** `storage/test_partial_aggregates_on_a_hung_disk.py`, and those in `write_behind_file.rs`.
