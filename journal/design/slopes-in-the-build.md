# Slopes in the build, and corrections without a lock

## The problem

Twelve nodes with 3e8 sales completed fewer than the offered 50 main queries a second, with a median of 5 to 14 s. Thirty machines with 1.7e8 sales each collapsed at 1.5 a second.
[The first design](partial-aggregates.md) had no profile of either state.

## The roofline

At 50 queries a second, a partition of 2.5e7 sales sees 2 price changes and 100 new rows between two queries. Each change touches about 60 groups in each of 10 segments. That is
1,200 multiplications, and then a merge of 600 groups: under 20 µs. The build must read each row once, at about 4 ns, or 0.1 s for the partition.

## The profile

A slice of three nodes with the same rows for each node answered in a median of 16 ms once it was warm. In that state the partial aggregates took only 3% of the nodes' CPU time, the
blocks and the scan of the newest segments 7%, the owners' reads of changed rows 3%, and planning 5.5%. The stacks were truncated, so these are lower bounds. Most of the rest was writes.
So the steady state was not the problem, and these suspects were wrong:

- **Merging one partial aggregate for each segment.** It is under 1% of the CPU time. Segments cover different weeks, so a rolled-up total would have nearly as many groups.
- **Compaction.** A new segment of live rows is built in a few milliseconds.

Twelve nodes with a backlog, on a starved machine, spent 15% of their CPU time in corrections by rows. The causes of a backlog were these:

1. The first change of each price read its rows, at 300 ns each, and needed the index of `item_id`. The 2,000 changing items have a third of the sales, so that is 100 ns for each stored row on each replica, 25 times the build.
   At 1.7e8 rows the indexes do not fit into the page cache, so each change also searched all codes.
2. Every correction held the lock of the view, also during its calls to the owners.
3. A task waited at most 8 s for a build, and then scanned, with lookups of its own. At 1.7e8 rows the build takes longer, so every query did. A cancelled task abandoned its build.
4. A standby replica built a whole partition in one run, beside the queries.
5. A view could fill only a third of the *current* capacity, so under memory pressure new segments got no partial aggregates.

## The design

| choice | rejected alternative | reason |
| --- | --- | --- |
| The build computes the slopes of all keys with one in 131,072 rows of the segment. | Learn a key's slopes from its first change. | A sequential pass is far cheaper for each row than random reads, and needs no index. Any other key has few rows by definition. |
| A slope is the argument at the unscaled price 1, minus that at 0. | Differentiate the expression. | The same compiler and kernels evaluate it, and NULL needs no case: the counts decide whether a sum is NULL. |
| Changed rows add signed slopes. | Discard the slopes of their keys. | One returned sale of the most popular item would make its next change read 150,000 rows. |
| A shift updates the built groups by position. | Merge signed groups by hash. | It allocates nothing for each key. |
| Cheap corrections take no lock. | Keep one task at a time. | Repeating a correction by slopes costs less than waiting for another task's round trip. |
| A build runs to its end, and tasks wait for it without polling. | Wake every 500 ms. | A waiting task that wakes stays the oldest active query, so admission control can keep the builder paused. |
| A standby builds a sixteenth of its rows in each run. | Build all at once. | Its lookups then take little memory, and hold the lock of the dimension cache only briefly. |

The known rows of a label are now sharded, because each task copied all of them.

## What each change gains and costs

These runs are on a Xeon with a load average of 45 to 150, with the planner and the network at `opt-level = 1`. Each is one run unless it has a range.

| setting | before | after |
| --- | --- | --- |
| one node with 1.7e8 sales, 4 GiB and two threads, 50 queries and 100 price changes a second, from a cold start | a median of 21 s over 25 s of load | a backlog of 7 s that clears after 12 s, and then a median of 12 to 18 ms |
| the build of the main query there, idle, in CPU s (a scan takes 1.2) | 1.3 | 3.6 to 3.9 |
| the build by category, region and week | 3.7 to 3.8 | 8.4 to 8.7 |
| three nodes with 2.5e7 sales each: cores of the query threads while the most popular prices change again | 2.65 | 1.43 |

Without any slopes but with the other changes, the three nodes had a median of 629 ms instead of 25 ms. The lock, the detached build and the steps of a standby were not measured apart.
Slopes take an estimated 0.2 to 0.4 bytes for each row, at most a 72nd of the memory limit of queries for one view, and no disk.

## Twelve nodes

Commit 2d9225c3 (before) alternated with this design as release builds on 32 AMD EPYC cores that ran nothing else, with `benchmarks/measure_main_query.py --seconds 25`. The later build also had
a cheaper computation of slopes, which lowers the two build times above to 3.3 and 6.2 to 6.6 CPU s. All 15,000 answers were exact.

| build | run | cold: median / p99, s | cold: rows/s | cold: commit p99, s | warm: median / p99, ms | warm: commit p99, ms | wait for the host, s |
| --- | --: | --: | --: | --: | --: | --: | --: |
| before | 1 | 5.8 / 6.8 | 59,872 | 0.14 | 31 / 168 | 12 | 34 |
| before | 2 | 12.5 / 20.6 | 58,354 | 2.5 | 30 / 283 | 12 | 57 |
| before | 3 | 9.9 / 15.2 | 59,899 | 1.9 | 27 / 72 | 9 | 8 |
| after | 1 | 10.8 / 18.0 | 58,117 | 3.2 | 31 / 126 | 17 | 45 |
| after | 2 | 12.0 / 16.5 | 59,922 | 1.0 | 28 / 76 | 10 | 20 |
| after | 3 | 11.4 / 17.6 | 53,418 | 3.3 | 51 / 429 | 30 | 209 |

**At this size the design gains nothing measurable, and its cold median is no better: 11.4 s against 9.9 s.** Both builds meet the target's median when warm, which no earlier run had measured.

## What failed

The guess that first price changes cause the cold backlog of twelve nodes was wrong, or at least incomplete. No slice reproduced that backlog: three nodes clear theirs in 2 to 4 s. In the cold phase the nodes
use 150 to 200 more CPU s than in the warm one, and commits stall for seconds, which low-priority query threads alone should not cause. Untested candidates are the first lookups of all replicas, the
first touch of memory, writeback or compaction after the load, and 1,400 new writers. The next step is a cold phase without queries, and one whose writers have started earlier.

At 400 MiB for 2.5e7 sales, the slopes of the less popular changing items did not fit. Their corrections read a page for nearly each row and column, and queries waited for 3 to 8 s.

Partial aggregates for segments from 1,024 rows on, instead of 16,384, gained nothing measurable: the query threads of the slice used 1.54 cores with them and 1.46 without. They were removed.

The cheaper computation of slopes is the commit "Build slopes with dense keys, and count frequent keys without a copy of the codes". [Slopes in a file](merged-partial-aggregates.md) have since replaced it.
