# The CPU time of a dashboard query

## Problem

Twelve nodes on 32 cores completed 512 to 592 queries of the dashboard mix a second, and the target is 1,000.

The profiles below are measured with `perf record --call-graph dwarf` on one of 12 nodes, with 6e7 sales, 3,000 rows/s and 100 price changes/s.
The 32-core virtual machine was saturated by other work, so allow 30%. The writes alone used 2.5 cores.

| commit 67d3e447, 300 queries/s | `basket` | `store_day` | `store_week` | `item_history` | `customer` | `category` |
| --- | --: | --: | --: | --: | --: | --: |
| CPU ms of all nodes for each query | 14 | 18 | 31 | 24 | 24 | 70 |

| share of all samples, with the writes | the five selective kinds | `category` |
| --- | --: | --: |
| the kernel, mostly waking threads | 32% | 21% |
| the owners of `items`, reading rows | 7% | 16% |
| copying the selected rows, with `pread` and checksums | 8% | |
| decoding and compiling in the tasks | 5% | 5% |
| binding and planning | 5% | 3% |
| snapshots | 2% | |

We guessed that one cause would dominate, and none did. But each of a query's 4 or 12 tasks called four owners of `items`, so most of its messages and wake-ups were for the dimension.

## The calls for the dimension

| option | outcome |
| --- | --- |
| Share a response among the queries with an equal cut | Built, and useless. We guessed that the stable frontier moves a few times a second. It moves over 20 times a second on each node, and 12 nodes had 485 different cuts in 4 s. |
| Let a coordinator reuse its cut for 100 ms | Rejected. A commit that `wait_until_visible` has reported would be missing. |
| **The owners bound the cuts that hold the same operations of the table** (chosen) | The owners already visit those operations, so the bounds cost one more field. A response serves until the dimension changes, or a cut passes what the owners held. |

The replicas are only some tens of milliseconds ahead of the cuts, so a node still gathers often. That took 13% of the samples both at 100 and at 300 queries a second,
so it is now a fixed cost of about one core. If many nodes write the dimension at once, a response serves fewer cuts.

A selective scan of up to 64 keys used to read them from their owners, which no other query can share. It now uses blocks once such scans are frequent. The evaluator of a block computes its expressions for
every interned value, such as 100,000 brands, so the few values of a selective scan are interned again.

## Smaller changes

Their gains are shares of the profile, and were not timed alone.

- A read of a few rows uses the cached pages and dictionaries, and one of 17 misses loads them while half of the cache is free. Copying fell from 8% to under 5%.
- The tasks of one cut share a snapshot.
- The coordinator runs on the threads of the query connections, the lease of a query on those that receive its task, and a small result is encoded by its session.
- A fused scan yields after a millisecond, and not after each segment. Each yield woke another thread.
- A selective stage has no second partial aggregate, and a task copies no list of functions.

## Where the time went at commit a61d15bc

The limit: 32 cores at 1,000 queries a second leave about 25 CPU ms for each, beside 3.5 cores of writes and 2 of the driver. The 300 machines run 133,000 tasks a second
(100 for a selective query, 300 for `category`), so half of their 600 cores allow 2.2 ms for a task with all its messages.

All figures below are measured on a 32-core machine with a load average of 70 to 230, of which the nodes got 4 to 6 cores. CPU times include that contention, and latencies mean nothing.
The table has shares of the `perf` samples of 12 nodes with 6e7 sales. The selective kinds ran without writes, and `category` with them.

| | five selective kinds, 17 CPU ms each | `category`, 74 CPU ms without the writes |
| --- | --: | --: |
| the owners of `items`, reading changed rows | | 13% |
| finding and copying rows; merging kept groups | 17% | 5% |
| decoding and compiling in the tasks | 11% | 4% |
| dimension blocks | 5% | 4% |
| binding and planning | 13% | 1% |
| admission reviews | 2.5% | 1.3% |
| the kernel, in all threads | 21% | |

## The changes after it

| change | measured effect |
| --- | --- |
| An owner caches the rows of changed keys, by the commits that a cut holds of each. | It read every changed row again for each request, at 11% of all samples of the mix, with the priority of the threads that apply commits. Those reads are also limited to one thread more than a node has query threads. |
| A reply has each row with and without one commit. | With 100 price changes/s, a selective query causes 16 messages instead of 27, of which 9 are its own tasks (one run each, 120 queries/s). With 36 nodes and 50 queries/s the CPU time did not change: a reply also expires once cuts pass what the owners held, and there that took about as long as the next query. |
| A fused scan with few groups sends them without two further aggregate operators and a repartition. Sparse reads prefetch, and use cached pages for their ranges. Short queries review admission every 16 ms instead of 2. | Together, without writes: the mix takes 15.6 instead of 25 CPU ms a query, the selective kinds 13 instead of 20, and `category` 35 instead of 43 (one run each, at equal optimization; the older build had a backlog in two). They were not timed alone. The first version also omitted the operator for a count without keys, which failed where a relay had no rows. |
| A search below `ORDER BY ... LIMIT` keeps the vectors with matches, and copies no rows. | One store's latest 20 sales take 1.0 instead of 3.6 ns for each stored row, without an index. |
| Each coordinator has its own relay in a group. | Not measured. By count, each of 18 fixed relays would make 7,500 calls a second and as many releases, on two cores. |
| An index that searches have paid for is built at their priority. | Not timed. It had the lowest, so a cold node that its searches saturated gave the build about 2% of its time (computed from the weights). |

We first planned a limit on the concurrent queries of one shape at the coordinator, so that a backlog waits without holding old cuts. The driver of the main query has only 24
connections, so that limit would not have applied to the backlog which we had to explain.

## The cold backlog

We reproduced it with 9e7 sales, 12,000 rows/s and 15 main queries a second on 6 cores: a median of 14.8 s. No query ended in the first 11 s, while the first build took about 220 ns a row, 72% of it for slopes.
For the next 17 s a query cost about 200 CPU ms, half of it at the owners. The labels were as old as the start of the build, so each request read over a thousand changed rows, and slow queries kept them old.
The writes and those reads preempted the builds. The queries drained at 70 a second once the writes stopped.

With the cached rows, and with the cheaper slopes and first scans of the other journal entries, the same run had a median of 70 ms and a p99 of 3.5 s, and a commit p99 of 29 instead of 98 ms.
Its backlog was gone after 5 s, and all 450 answers were exact. That is one run, at a load average of 63 instead of 110, and the gains of those changes were not separated.
Builds still run at the priority of long queries, so a node that short queries saturate builds slowly.

## What stands in the way

The profile is flat. After these changes the largest parts of the mix are planning and binding (13%), compiling the scan in each task (5%), decoding it (4%), dimension blocks (5%), merging kept groups (4%),
the allocator (10%) and the kernel (18%). A coordinator takes about 4 CPU ms for a query and a task about 2, where the aims are 0.5 and 0.2 ms. Reaching those needs a physical plan and a compiled program that are cached by shape,
and take their literals at run time. Today the cost-based rewrites, the encoded fragment and the interners of a program all depend on the literals or the task.

Every selective query still visits all nodes of a region, because `sales` is split by `sale_id` and indexes are local. These kinds of query still scan, with 9e7 sales:

| query | CPU ms |
| --- | --: |
| `customer_id = 1 OR item_id = 2`, with both indexes | 2,000 |
| a lateral count of the sales of eight items | 200 |
| one store's year by month, whose 64,000 rows are searched and copied although a view could serve it | 120 |
