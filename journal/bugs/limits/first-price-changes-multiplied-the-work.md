# The first price changes multiplied the work of full machines

[A run on 300 machines](../../design/where-the-time-goes.md#the-cluster-collapsed-under-writes) (by a model) began its price changes 25 s after the first join. No join that was due after a further 15 s succeeded.
The query threads of the median machine then used about 110 CPU seconds, where the slopes of all keys take about 14. A tenth of the nodes had built their partition twice more, and each had about 60 running queries.

**Causes.** Three local nodes with 2.5e7 sales each, of which one was slowed, showed the first. The others were read from the code, and agree with the fleet's counters.

1. Searches ran on the threads of short queries, and started indexes there. Those preempt the replacement that would have ended them. The slow node had not replaced its first partial aggregate after 40 s.
2. A search that failed made the query build the partial aggregate with the frequent keys only, beside its replacement. A further replacement followed.
3. All steps of a replacement used the cut of the query that had started it. So the last ones had labels as old as the whole replacement, with thousands of changes to correct.
4. A task waited only 500 ms for a holder of the lock that made no progress. On a slow machine, the waiting tasks then all searched at once, and scanned after a failure.
5. A hedge on a cold standby scanned or built a partition with the priority of a query, which made that node late too. The slowest machines also sent the steps of their standbys most slowly.
6. A coordinator delegated only a scan that it had seen. With 300 coordinators and 1.5 queries a second, nearly no query of the first minutes shared an execution.

**Fix.** The steps of a replacement run at new cuts, on all query threads, and hold the lock of the view. Searches in a partial aggregate that awaits one need that lock, which is fair, and start no index.
Their cost is charged to it, and the task that would exceed the cost of the build makes the build with all keys. A task waits for the holder for up to 60 s without progress, and
asks the owners again if they time out during a large correction.
A standby makes its own steps, after those of the views that its node serves, and a hedge waits for them. The delegate, and not each coordinator, remembers whether a scan is new.

**Cost.** During a replacement, a query that needs a search waits for one step. If the popular prices change before a view without slopes is replaced, the queries wait for the rest of that build.
The first query of a kind at a coordinator takes one more round trip within its region. A task request has one more byte.

**Not taken.** Building all slopes in the first execution would remove the searches, but makes that execution about three times slower, also for a query that never repeats.

**Tests.** `sql/test_first_price_changes.py`, `test_first_queries_of_other_coordinators_share_the_executions_of_a_known_scan` in `sql/test_delegated_scans.py`, and the test of the lock in `view.rs`.
The concurrent test of the first file also passes on the earlier code in most runs, because its build is short.
The local latencies were measured at load averages of 100 to 450, and show no gain: hedges answered for the slow node in both builds.
A wrong guess cost some time: a second replacement in the new test was not a race, but compaction rewriting the last loaded segments.
