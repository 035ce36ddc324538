# Changed prices, ahead of the queries

## Problem

On [300 machines](where-the-time-goes.md), the task of a repeated main query ran for 60 to 91 ms with 12 ms of CPU. The code had three waits for the owners of `items`, one after another.
They were found by reading, and their shares of that time were not measured.

| wait | when | calls of one query on 300 nodes, computed |
| --- | --- | --: |
| the changed rows at the query's cut | for nearly every cut, because a reply served other cuts only up to what its owners held | 630 |
| the same keys at the label | whenever the label lacked a changed key, so always for unpopular items | 110 for each region and distinct label |
| the items of new sales | whenever a sale became visible before the next refresh. Each task called their owners itself, and kept nothing | up to 100 for each task |

I first assumed that more frequent refreshes would be enough. They are not: a commit becomes visible about one acknowledgement after its last replica has it, so no delivery can start
much earlier than the first query that needs it. With a round every 340 ms, I computed that about 45% of the queries on 300 nodes would still be ahead of it, and nearly all on 30.

## Options

| option | outcome |
| --- | --- |
| The coordinator gathers the changes, and sends them with the tasks. | Rejected. It saves packets, but its gather still precedes the round trip between regions, and it cannot know the items of new sales. |
| Queries read an older cut, for which the changes have arrived. | Rejected. Visibility waits, purges and DDL all rely on a query including the stable frontier. |
| Origins broadcast their writes of a dimension. | Rejected. Every node would replay operations, which only the owners have. |
| **Each node keeps the rows of changed keys for all recent cuts, and origins publish 150 ms later.** | Chosen, and the only one built. |

The delay changes no rule: to every other part it is a slower acknowledgement. It applies only above 18 nodes and for two minutes after a query, and a wait for visibility skips it.
Smaller clusters ask their few owners directly when a cut is ahead of the history.

- A *history* has each recent commit of a key, and the row for each subset of them that a cut can hold. Beyond 16 subsets it has only those of the timestamp order. So it serves older, newer and concurrent cuts, and labels.
- A shared call waits for no task's cut, only for that of its relay. One session's unreachable commit would otherwise fail the call of a whole region.
- A node, a group and a region each have one call in flight. So the traffic is about ten rounds a second, whatever the rate of queries, and no node has more than about 20 peers in a round.
- A reply must cover the history's floor, and not only start below its ceiling. Otherwise a replica that is behind could supply a row without a commit that the history has already dropped. I found that by reading.

## Work that concurrent queries repeated

| cause | change |
| --- | --- |
| Each task read and decoded one page for each changed key and partial aggregate, also from disk. | The node does that once, when the history gets the key. |
| While only frequent keys had slopes, each task searched the columns for its own unpopular items, in turn under the view's lock. One search reads a whole column, so a backlog never shrank. On 30 machines, the p99 was 17 s at 3 queries a second, and 34 s at 30. | A search includes the keys that change after its cut, and later tasks use its result. |
| After a long build, every running task applied thousands of shifts. | More than 1,024 need the lock. |

## The 16 MiB/s of a warm machine

The refresh applied each changed price to all 204 blocks of a node, although no query scanned them. A block without its hashes reads a page of its segment's dictionary for that, on a query thread.
With 18 segments and 500 MiB, the query threads of f2d3f30a read 1.6 MiB/s, which extrapolates to 18 MiB/s. A block now moves to the file once the searches since its last scan have cost
about one read of its dictionary, and the same run read 0.0 MiB/s. Its next scan pays for the logged changes.

The pages of the slopes are a second source, and remain: about 4 MiB/s in that run, of which the kernel caches those of popular items. My second guess was the verification of segments, which reads 32 MiB/s only after a boot.

The first traffic on 465115b8 scanned twice the table, which is the size of the two standby replicas. So I infer that it was their builds, which then ran on the query threads. I did not reproduce that run.

## Results

All runs had 100 price changes a second, a fifth of them of unpopular items. They shared a 32-core machine whose tasks waited for a core 20 to 90% of the time, so only the counts are reliable. The old build is f2d3f30a.
The driver checked 2,140 answers of the first runs with 30 nodes, old and new, and all were exact.

| 30 nodes, 9e6 sales, 2,000 rows/s, no added delay | old | new |
| --- | --- | --- |
| requests of tasks that needed no call | not counted | 100%, 99.9% and 100% at 3 queries a second; 100%, 99.4% and 96% at 30 |
| query traffic at 3 queries a second, MB/s | 6.1, 5.0 | 2.7, 3.0, 2.7 |
| the same at 30 | 10.4, 14.1 | 4.9, 5.1, 4.7 |
| query messages a second at 3 queries a second, with the driver's reads | 4,300, 4,400 | 4,700, 5,400, 4,900 |
| the same at 30 | 7,200, 8,900 | 6,800, 8,100, 7,000 |
| cores of all nodes at 3 queries a second | 6.1, 6.7 | 7.7, 8.1, 8.4 |
| the same at 30 | 9.6, 11.4 | 10.0, 10.5, 9.8 |
| median at 30 queries a second, ms | 20, 35 | 167, 1,619, 17 |

So the short rounds cost each node about 20 messages a second and up to 5% of a core. The last row follows the load of the machine: the old build had a median of 17 s in a later run. On loopback a call is cheap,
so these runs cannot show the gain in latency, and the changes were not timed one by one.

One node with 4.5e7 sales has no relay and no delay. Its task took 7.3, 7.4 and 7.1 ms before, and 8.6, 7.6 and 8.5 ms now, with equal CPU time. The owner reads a row for each commit, where it read one for each key.

## What failed

With 30 ms between regions, added by one Python thread, that thread dropped thousands of packets, and commits then stayed invisible for up to a minute. I suspected the delay of publications.
But a run without any query, and so without that delay, stalled too. These builds had unoptimized statements, which the driver's probes poll 40 times a second each. I discarded those timings, and did not find why the stalls lasted so long.

## What stands in the way

A task takes about 1.7 ms of CPU in this crate at 100 queries a second, and 3.5 ms at 5, against an aim of 0.5 ms. The profile of the node with 4.5e7 sales is flat:

| CPU ms of one task | 100 a second | 5 a second |
| --- | --: | --: |
| compiling the scan | 0.29 | 0.60 |
| deriving and finding its view | 0.13 | 0.24 |
| corrections | 0.12 | 0.84 |
| merging the kept groups | 0.09 | 0.16 |
| lookup tables of the newest segments | 0.44 | 0.60 |
| scanning those segments | 0.30 | 0.44 |

The first two need a compiled program that is cached by shape. The last two need the groups of the newest rows to be kept for each cut too. Planning took 10 ms of the same query, so neither was built.
