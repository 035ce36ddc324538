# Each query of a cold cluster looked up all keys

An independent run (by a model) killed and restarted all 30 machines of a fleet with 1.7e8 sales each, and then sent three main queries a second beside the writes.
No query succeeded in 90 s. They failed with `53200` in "keys and replies of a lookup", or timed out, and the machines were 99% busy.

**Causes.** One query of a node builds the dimension blocks, and the others wait. Four paths led from there to an ordinary lookup of 80 MB in each query.
They were read from the code, and the first three have tests.

1. The wait for a build ended with the read deadline. A query that had waited for 8.5 s gave the next wave only 300 ms, so each waiter of a longer build left it.
2. The blocks of a query whose cut was 10 s old did not enter the cache. The lock passes in the order of arrival, so once a backlog had that age, each query built blocks for itself alone.
3. After a failed build, or a timeout of the call for changed rows, all waiting queries used the ordinary lookup at once.
4. That call ran beside the build, with a timeout of 2 s. Its failure discarded the finished blocks.

**Fix.** A large build first obtains the changed rows, and keeps its blocks if its cut is under five minutes old. If the blocks fail an aggregation for more than 262,144 keys,
one task of the node uses the ordinary lookup, and the others try the blocks again every second. Such a task waits for up to 60 s without progress, unless all replicas of a partition are down.

**Cost.** If the owners are up but refuse the cut, the waiting queries learn that in turn, and so can report it after more than 10 s. A scan that returns single rows does not wait,
because its consumer could make it hold the lock indefinitely. A large build takes one more round trip.

**Tests.** `crates/fusion/tests/fused_scan/cold_start.rs`. `benchmarks/measure_cold_start.py backlog` measures a backlog on one node, but does not reproduce the failures. The tests were not run on the earlier code.
