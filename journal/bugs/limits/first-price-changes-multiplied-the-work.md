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
The tests in `standby.rs` cover how long a hedge waits, on virtual time, but not its call by a task. The log of a run on nine nodes showed it, and one build with all keys on each replica.
A wrong guess cost some time: a second replacement in the new test was not a race, but compaction rewriting the last loaded segments.

**Measurements.** Optimized builds of ce749f5a and a042a5a4 alternated twice on three local nodes with 2.5e7 sales each. Each node had one core, and one was stopped for 70% of the time. `rumordb-bench drive` changed
100 prices a second for 20 s, a fifth of them of unpopular items. The load average was 20 to 70, and the answers of these runs were not checked.

| median / maximum, s | before | after |
| --- | --- | --- |
| prices change just after three joins, 3 queries a second | 0.35 / 1.41, 0.36 / 1.34 | 0.32 / 0.45, 0.33 / 0.48 |
| a start without saved partial aggregates, 10 queries a second | 0.91 / 6.6, 0.97 / 21.8 | 0.45 / 5.5, 0.49 / 5.2 |

**Open.** In two such starts of a less optimized build, a few queries took about a minute. In the one that was traced, the slow node had coordinated them, and had given two or all three tasks to itself,
presumably because it suspected the others. A stage was hedged only once half of its tasks had ended. [That is fixed](slow-coordinator-kept-all-tasks.md).
