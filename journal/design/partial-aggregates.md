# Partial aggregates for each segment

## The problem

Every main query scanned all sales, at 4 to 10 CPU ns a row. Twelve nodes with 3e8 sales collapsed at ten queries a second. A kept result is stale after 10 ms,
because 100 prices change each second, and a view that keeps `item_id` to apply the price later removes only 9 to 42% of the rows.

## The design

A node keeps the groups of each large segment, with the cut at which it read the dimensions. A task corrects them to its own cut: it subtracts the affected rows as they were,
and adds them as they are. `crates/fusion/src/partials/mod.rs` describes the parts.

| choice | rejected alternative | reason |
| --- | --- | --- |
| The owners supply a changed key's old row, at the label. | Keep a copy of each block with each view, and compare it with the current one. | That costs 2 to 4 bytes for each dictionary entry and view, and a pass over all entries for each query. A replica refuses a cut that it cannot reproduce (I6), so an old row is exact or absent. |
| Small dimensions are corrected like large ones. | Keep the groups by `store_id`, and join `stores` afterwards. | A segment then has 2,800 to 18,000 groups instead of 24 to 300, and a store rarely changes. |
| Corrections run the view's compiled scan on a list of rows. | Evaluate Arrow batches with DataFusion. | The same kernels and interners serve builds and corrections, so the two cannot disagree. |
| A view serves standby replicas through a query that only one replica may answer. | A service that distributes views and results. | Replicas have different segments, so only the definition could be sent. |

## Measurements

All are of one Xeon virtual machine with a load average of 50 to 150 on 32 cores, so only CPU times and row counts mean much. The planner, the network and the SQL endpoint were compiled at `opt-level = 1`.
One node with two threads and 4 GiB had 1.02e8 sales and 1.4e6 items (`--scale 0.034`). The driver ran 20 main queries a second beside 600 rows/s, 100 price changes/s and 10 returns/s, and checked each answer.
The CPU time is that of `system.query_history`, with the coordinator's part. Each row is one run.

| state | CPU ms for each query |
| --- | --: |
| a scan, with cached blocks, idle | 380 to 460 |
| the build, idle | 510 to 790 |
| the build of the view by category, region and week | 1,600 to 1,900 |
| partial aggregates, idle | 2.0 to 3.2 |
| the same with a varying category | 3.1 to 4.7 |
| under writes, with the first version (steps 1 and 2 below) | collapse: a median latency of 18 s |
| under writes, while prices change for the first time | 34 to 45 |
| under writes, once the slopes of those prices are known | 5.3 to 7.1 |

Three nodes with 3e7 sales ran the main query alternately without and with partial aggregates, idle: 129, 116 and 112 CPU ms against 6.0, 6.1 and 5.7. After `SIGKILL` of one node, the next
query scanned no row, and took 6.2 CPU ms.

Those three nodes also answered 50 main queries a second beside 6,000 rows/s and 100 price changes/s, from a cold start. At a load average of 75 to 130, the median was 44 ms and the p99 191 ms.
At a load average of 225, and with 10 returns a second, the median was 17 s, although a query took only 8 to 30 CPU ms. Query threads have a low priority and probably starved, but that run does not rule out
waits for a view's lock.

## What each step gained, and what failed

1. **Corrections by rows.** Idle, they gave the whole gain at once. Under the driver they gave nothing: it subtracts another fee from each sale in each query, so each query
   had a view of its own. Three nodes with 3e7 sales collapsed at 50 queries a second, at 140 CPU ms each.
2. **Literal terms and factors of sums** are now applied to the kept sum and count. The same run then took 10 CPU ms a query on all three nodes together.
3. **The wrong guess** was that corrections are cheap enough to need no lock. At 1e8 rows the node collapsed again. The 2,000 items whose prices change have a third of the sales, so one
   second of changes affects 1.6% of the rows. Without an index, each correction also searched 1e8 codes. Concurrent queries each repeated that work, fell behind, exceeded the limit
   of affected rows, and scanned. Now one task at a time works on a view, the second search builds the index, and a view keeps up to four labels, so that a backlog finds one near its cuts.
   These three changes were not measured apart.
4. **Slopes.** A correction by rows costs about 300 ns for each affected row at this size, against 4 ns in a scan. It reads three columns at random, twice, and a third of its time went to searching the segments whose index did not fit
   into the page cache. That is 0.7 cores for the price feed of one node, and a standby replica could not keep up. A sum that is affine in the price changes by its slope times the difference,
   and the first correction of a key reveals that slope. Later changes cost about 24 groups in each segment instead of 400 rows. That is the difference between the last two rows of the table.

## The roofline, and what is left

A query must merge about 1,000 groups and scan up to 30,000 new rows, which needs an estimated 0.3 ms. Five price changes touch 41 segments with 24 groups each, which needs under 0.1 ms.
The measured 5.6 ms are mostly fixed costs, which the idle figure shows too: planning, decoding and compiling the scan, the call for the changes, and the small vectors of each slope.

- The first change of each price still reads its rows. Slopes could be computed for the frequent keys during the build, at the cost of memory for prices that never change.
- Integer products can overflow, so a sum such as `quantity * cents` has no slopes and no free literals. Bounds on the stored values could prove it safe.
- Snowflake joins, and keys that are texts or have several columns, are scanned, because the owners list changes only by integer keys.
- Nothing is on disk, so `CREATE MATERIALIZED VIEW` is not built on this, and a restarted node builds again.
- Nothing was run on more than 21 nodes. There, the background runs of a region share their calls by using the cut of the last refresh, which is only reasoned.

## Dictionary codes as keys

The history checker found wrong groups on the first version: 1,398 of 1,400 rows of a `GROUP BY` of sparse integers, from the query's second run on. The scan groups such a column by
the codes of its segment's dictionary, and a merge decodes them only if it meets two dictionaries. The conversion of kept groups read the codes as values. About 30,000 comparisons with
scans and with PostgreSQL had passed before, none of which took that path. A collector now decodes its keys when it finishes, so no kept group refers to a dictionary.

## Twelve nodes, from a cold start

Commits 253e50f (before partial aggregates) and fc3a7a2 alternated as release builds on 32 AMD EPYC cores that ran nothing else, with the commands in `docs/performance.md` at commit ca740ca1:
3e8 sales, 60,000 rows/s, 100 price changes/s and 50 main queries a second from 24 analysts, starting 15 s after the load. The old commit got that load for only 4 s, so that its backlog ended. That understates
its latency, and its writes stopped before most of its queries ran. The virtual CPUs waited for the host for 26 to 34 s in each round of the old commit, and for 83 to 189 s in the longer rounds of the new one.

| commit | run | start and load, s | completed a second | first query, s | median / p99, s | second half: median / p99, s | rows/s | commit p99, ms |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| 253e50f | 1 | 56 | 7.7 | 3.4 | 13.4 / 21.9 | 18.0 / 22.0 | 56,713 | 592 |
| 253e50f | 2 | 40 | 6.4 | 3.7 | 20.0 / 27.3 | 24.1 / 27.3 | 41,430 | 1,769 |
| 253e50f | 3 | 52 | 7.2 | 2.3 | 16.0 / 23.7 | 20.5 / 23.7 | 55,330 | 553 |
| fc3a7a2 | 1 | 47 | 48.5 | 2.7 | 9.2 / 12.5 | 6.2 / 9.7 | 59,972 | 93 |
| fc3a7a2 | 2 | 46 | 44.3 | 2.2 | 13.7 / 21.5 | 9.8 / 16.0 | 59,890 | 3,641 |
| fc3a7a2 | 3 | 50 | 49.2 | 2.8 | 5.3 / 7.4 | 3.7 / 6.1 | 59,925 | 76 |

No query failed. The old commit did not sustain the write rate, and its 200 answers in each run were exact. The 1,500 answers in each run of the new commit are unchecked, because `rumordb-bench verify` exceeded the 25 s that we gave it.

The completion rate is about seven times higher, and the target of a median under 100 ms is missed. The latency falls in the second half, so the cluster then completes more than 50 queries a second, but
30 s did not show its steady state. We have no profile of the backlog. The candidates are the builds of the views, the first change of each price, and compaction after the load, for which the runs did not wait.
The next measurement should wait for compaction, last several minutes, and check its answers.
