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

## What is not measured

The rate on a quiet machine is unknown, so no gain is claimed. At 500 offered queries a second on the saturated machine, where the nodes got only 7 to 9 cores, one run
of each build had a median of 11.2 s before and 6.8 s after, and all 5,000 answers were exact. `benchmarks/measure_dashboards.py` measures the cold and the warm mix, and
`benchmarks/compare_dashboards.py` the rates of DuckDB and ClickHouse.

A selective query still causes about 70 context switches on its four nodes, and takes 7 to 16 CPU ms. The aims of 0.5 ms at the coordinator and 0.2 ms on a node are missed.

The commit "Propagate keys into grouped subqueries, and cache the text pages of sparse reads" is an unfinished attempt, which the next commit removes. It changes the plan that
`strategies_follow_statistics_and_settings` expects, and its system tests have not run.
