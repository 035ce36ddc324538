# Shared scans, and an overload that sustained itself

## Problem

On 300 machines the main query took 0.74 s although its median task took 0.17 s, and three kinds of overload never ended
([the runs](three-hundred-machines.md#relays-and-cached-dimensions)). I logged the phases of every task on 90 machines of 2 cores, with
1e7 wide sales and 200 new rows a second on each, and 30 ms between regions. All figures here are from single runs of that size.

| finding, commit 3d36cce | figure |
| --- | --- |
| the last task of a query nearly always ran on a node that had taken over the task of a "slow" one | 295 ms, against a median of 126 |
| a task waited for the changed prices | median 19 ms, p99 53 |
| most tasks fetched keys of rows that their cut did not hold | up to 19 keys; median 6 ms |
| at eleven times the write rate, those keys exceeded 768, so every task had the owners scan `items` under admission control | waits of 12 to 32 s |
| at five queries a second, nodes were reported as slow 189 times, and each report doubled the work of another | median 12.9 s |
| an owner that had just restarted held the query's cut but not the newer label, so tasks fell back to the full lookup | 1.6 s |

My earlier guess, a timeout of the call for changed rows, explained little of it. By reading, a query whose cut was 10 s old also did not keep
the blocks that it had built, so a backlog of that length kept a cold cache cold.

## Options for slow machines

| option | why not |
| --- | --- |
| Give the whole task to another replica (removed in 95d94a9) | That replica runs two scans, and may be slow itself. |
| Schedule several slices of each partition as tasks | Each slice repeats the lookups and sends its own partial result. |
| Idle replicas steal work through the coordinator | Two more trips between regions, and the scheduler must prove that the slices cover each row once. |
| **The task gives a range of values to a subtask, and emits the result as its own** (c738fd8) | |

## What failed

1. The first build never shared. Only values above all claimed vectors can move, and the first segment was a small one with the latest sales.
   Large segments now go first.
2. The second build shared in 30% of the tasks, and the median rose from 336 to 429 ms. Each loader's blocks overlapped those of others, so
   compaction had left them in arrival order, and a vector spanned weeks. About 17% of the rows could move, and a subtask of nominally 1.5
   million rows used 43 ms of CPU instead of 17. Compaction now sorts blocks that overlap only partly. Then 57% could move, and 3 million rows
   cost 27 ms. A task must also expect to gain 30 ms and 22% now, instead of 15 ms and 15%.
3. A hedge waited for its node to be idle on the query threads, where its own polls counted as work. A test with a silent replica hung.
4. Fifty queries that waited for one overloaded node probed it about 330 times a second (computed). The interval now grows with a query's age.

## Results

| build | warm median | five a second, median | 1.5 a second on cold caches, maximum |
| --- | --: | --: | --: |
| 3d36cce | 356 ms | 12.9 s | |
| without the avoidance of slow nodes, and one large build at a time | 336 ms | 8.8 s | 4.6 s |
| also eager sharing, delayed hedges, only visible keys, background fill on its own thread | 429 ms | 7.5 s | 6.0 s |
| 037da86, **on other machines** | 195 ms | 0.44 s | 1.7 s |

The last row also has a faster scan and fewer replication messages, and its machines were more even. A task used 73 ms of CPU instead of 115.
So that row does not show what any one change gained.

On those machines I alternated sharing on and off, 24 queries each: 245, 195 and 227 ms with it, and 190, 181 and 193 ms without. Only 2% of the
tasks shared, and the first and third periods with sharing coincided with background fills. **So sharing gains nothing on even machines, and may
cost 14 ms or more.**
