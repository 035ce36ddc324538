# Selective queries, indexes and the fixed cost of a query

## Problem

A dashboard asks for one store, item, customer or basket, but each query scanned on every node. `item_id = constant` cost 6 ns for each stored row.
A basket of ten sales scanned all items.

All figures are measured, as the CPU time of all nodes for each query, on 6 nodes of 2 threads with 3e7 sales and no writes. Six clients sent
one kind of query each for 2 s, with Zipf-distributed literals. The 32-core virtual machine was saturated by other work, which about doubles CPU times,
so allow 25%. The old build is a full release build. In the new ones the SQL, planner and network crates have optimization level 1, which overstates them.

| CPU ms | `store_day` | `store_week` | `item_history` | `customer` | `basket` |
| --- | --: | --: | --: | --: | --: |
| before | 27 to 52 | 20 to 27 | 130 to 165 | 181 to 286 | 17 to 22 |
| selected rows, joins by key, one task for each node | 16 to 18 | 17 to 20 | 24 to 25 | 23 to 27 | 11 to 12 |
| also indexes and cached plans | 15 | 12 | 13 | 13 | 8 |

## Finding the rows

| option | outcome |
| --- | --- |
| Compare codes inside the vector loop | Not built. The filter was only a third of the cost. Each segment also decodes its dictionaries, copies the dimension's block to apply price changes, and evaluates the dimension's filters on all its entries. |
| Mark the other rows as excluded | Not built, for the same reason, and the scan iterates over excluded rows. |
| **Copy the matching rows into one segment in memory** (chosen) | Everything after it is unchanged code that now sees a hundred rows. It serves the fused and the plain scan. |

The copy is all or nothing for a task. A large scan that copied only its small boundary segments would lose their cached blocks.
The search stops once more than one row in 32 matches, so a frequent value wastes a few vectors.

## Joining them

The block of the copied segment is assembled from the cached blocks, as that of any new segment is. That needs the changed rows of the dimension
from every owner. For up to 64 keys, reading the keys themselves asks fewer owners for fewer rows, and caches no column that only such queries read.

That covers an integer primary key on the other side. For a text key, or a filter on the smaller table, the planner first runs the scan that has few rows, and adds its keys to
the other scan as an `IN` list. Done in each task instead, every task would ask every owner, and the planner would not know that the stage is selective. The small scan runs twice,
because its rows as constants would hide its table from the later rewrites. The sales of one brand (about 8 items) took 61 to 77 CPU ms before and 25 to 44 after, while indexes were being built.

## Few nodes

A task costs about 1 ms before it reads a row: decoding, compiling, and the calls for its dimensions. So a selective stage has one task for all partitions
with the same eligible replicas, in the coordinator's region. The planner decides that from the vector bounds of a local partition, because a low estimate alone does not
show that a range is clustered. There are two costs. Each node now caches pages and indexes of all three of its replicas. And a merged task fails if each
of its replicas has another damaged partition, where separate tasks would each find one intact replica.

## Indexes

| option | outcome |
| --- | --- |
| Posting lists in the segment file | Not built. It changes the format, the merge, the repair and the erasure, and each load would pay for it. |
| **Posting lists in the page cache** (chosen) | No cost in commit latency, load time or disk. 3 bytes for each row of memory. They are lost at a restart, and cover only what fits. |

Comparing codes was 10% of the samples of the five kinds together, and 2% with indexes. A column is indexed without a declaration after 16 full searches, which cost about one build.
An index takes only free capacity, so it never evicts a key filter, and a table larger than the cache causes no cycle of builds.
`CREATE INDEX` and `REINDEX` add an annotation with the name. A new kind of `SetIndex` entry would have let a `REINDEX` override a concurrent `DROP INDEX`.

## The cliff below 8 sales for each item

The planner assumed that such keys have no stored dictionary. The writer stores one up to 95% distinct values, so the planner now looks at the local segments.

## Cached plans

| option | outcome |
| --- | --- |
| Replace the literals in the finished stages | Rejected as unsound: the optimizer simplifies by value, as in `a > 5 AND a > 3`. |
| Cache by statement text | Most texts are new, and the key would need every setting and privilege. |
| **Optimize the bound plan with placeholders, and run the cost-based steps on the values** (chosen) | Analysis and optimization fell from 7.0% of a basket query's samples to about 1.2%. |

A template is kept only if it gives the same plan as the values did, so a shape whose literals allow a better plan is never cached.

## What remains of the fixed cost

The aim of 0.5 ms at the coordinator and 0.2 ms on a node is missed by far. We guessed that planning dominated. It was 18% of a basket query, and 43% was the kernel,
mostly waking threads: a query passes between the network, blocking, transfer and query threads dozens of times. Binding (6%), the cost-based steps (8%), and
decoding and compiling in each task (8%) remain too.

## The dashboard mix on twelve nodes

Commits 253e50f (before this work and partial aggregates) and fc3a7a2 alternated as release builds on 32 AMD EPYC cores that ran nothing else, with the commands in `docs/performance.md` at commit ca740ca1:
6e7 sales, 3,000 rows/s, 100 price changes/s and 10 returns a second, starting 4 s after the load. The old commit got that load for only 3 s, so that its backlog ended. The host had
[some CPU contention](partial-aggregates.md#twelve-nodes-from-a-cold-start). The new figures include kept partial aggregates.

| commit | offered a second | run | completed a second | median / p99, s | second half: median / p99, s | commit p99, ms | staleness p99, ms |
| --- | --- | --: | --: | --: | --: | --: | --: |
| 253e50f | 500 for 3 s | 1 | 64 | 12.9 / 20.8 | 16.7 / 20.9 | 51 | 357 |
| 253e50f | 500 for 3 s | 2 | 64 | 12.2 / 20.6 | 16.3 / 20.7 | 59 | 352 |
| 253e50f | 500 for 3 s | 3 | 58 | 14.1 / 23.1 | 18.1 / 23.3 | 69 | 357 |
| fc3a7a2 | 500 for 20 s | 1 | 405 | 4.9 / 11.6 | 6.2 / 11.2 | 17 | 379 |
| fc3a7a2 | 500 for 20 s | 2 | 409 | 4.8 / 11.7 | 5.8 / 11.1 | 17 | 363 |
| fc3a7a2 | 500 for 20 s | 3 | 441 | 2.4 / 8.2 | 3.4 / 8.6 | 11 | 364 |
| fc3a7a2 | 1,000 for 15 s | 1 | 555 | 11.8 / 16.5 | 12.2 / 15.9 | 18 | 385 |
| fc3a7a2 | 1,000 for 15 s | 2 | 512 | 12.7 / 17.6 | 13.8 / 17.8 | 23 | 376 |
| fc3a7a2 | 1,000 for 15 s | 3 | 592 | 10.1 / 15.0 | 10.7 / 14.3 | 14 | 381 |

Every answer was exact, no query failed, and each run wrote at least 2,990 rows/s. At the same offered rate the new commit completes about seven times as many queries. The target of 1,000 a second with a p99 of 250 ms is missed.
We guessed that 500 a second were sustainable from a cold start, and they were not, so no run shows the latency without a backlog. The writes stop with the schedule, and the rest of the backlog drains without them,
which favors the old commit and the rate of 1,000. DuckDB and ClickHouse were not run.
