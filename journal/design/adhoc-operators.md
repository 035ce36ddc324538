# Operators for ad-hoc queries

## The problem

Star queries were several times faster than the peers, and other queries were not. Profiles showed two failures, a few plans that did
needless work, and a shuffled grouping that took 105 to 330 ns for each row.

## Method

Four local nodes of 2 threads and 2 GiB, on a 32-core AMD EPYC with a load of 20 to 100. Figures are CPU milliseconds of all nodes, since
the query threads have a low priority and their wall time on a busy machine says little. Equal runs differ by up to 30%. Both builds had
the planner and the SQL functions at optimization level 1. The data were 1.5e7 sales, 3e6 rows of web text, and TPC-H and TPC-DS at scale
factor 1. Every answer equalled DuckDB's.

## The queries that guided the work

The builds alternated three times, and each figure is the lower of two executions. The later build also has the plan cache.

| query | change | before | after |
| --- | --- | --- | --- |
| the ten latest rows, 14 columns | threshold in the scan | 628, 850, 905 | 21, 27, 42 |
| the ten rows with the highest random value | the same, without pruning | 639, 662, 846 | 49, 53, 76 |
| `first_purchase_store_format` | no merge on one node; rank 1 by hashing | 1438, 1112, 1177 | 756, 970, 809 |
| sales above a multiple of their item's average | one-sided parts of a join condition | 2203, 2148, 1464 | 804, 753, 969 |
| TPC-DS Q4 | eager aggregation restored | 1779, 1901, 1847 | 1403, 769, 905 |
| a float average by item and store | float sums in the sharded aggregate | 3510, 3050, 3576 | 1576, 1288, 1666 |
| a count by item and customer | shards, block cache | 2046, 1625, 1737 | 1086, 1018, 1376 |
| `visit_day_histogram` | the same | 877, 993, 762 | 674, 566, 829 |
| `repeat_buyers_by_brand` | the same, and short texts | 3298, 2641, 2422 | 2175, 1852, 1864 |
| TPC-H Q18 | shards, block cache | 368, 397, 374 | 311, 284, 252 |

The first four rows were also measured with only their own changes, once: 833 to 52, 858 to 73, 1538 to 830, and 2239 to 1305. The block cache, the shard
kernels and the text changes were built together, and took the count by item and customer from 1868 to 1411. They were not measured apart.

Not measured at all: key filters from partitioned joins, direct addressing in joins, the regional split in plain scans, and the lower
bound on the rows of a list of distinct values. The random queries and the differential tests cover their results.

## Queries that were written afterwards

The 20 queries of `crates/workload/sql/web_shop` have another schema, and nothing was changed after they first ran.
In three alternating runs, the geometric mean of our CPU time over DuckDB's went
from 0.80, 0.86 and 0.77 to 0.66, 0.68 and 0.59. That omits `newest_orders_with_coupon`, which went from about 200 ms to 30 ms or less, near the resolution of the clock.

## Decisions

**A sort in a subquery** is removed if it has many rows and a join, a simple aggregate or another sort reads it. A small one stays: it costs little,
and users see its order through a join, although nothing promises that.

**The threshold is in the scan, not in the plan.** A rewrite into "first the keys, then a semi-join" needs a primary key and a second stage. The scan
instead keeps row locations, and visits its morsels by their bounds, best first. Each thread has its own threshold, so no state is shared. It does not reach
below a join, where the first rows of one table may have no match.

**One-sided parts of a join condition move at run time.** The planner may not move `3 * total` below the join, because it could overflow for a row that
has no pair. The operator tries it once it has tested more pairs than it has build rows, and ignores an error. So it never adds an error, and wastes
at most as much time as it has already spent.

**The regression of Q4** came from the display scale of `sum(x / 2)`. That adds `max(quotient_scale(...))` to the aggregate, the function counted as able to fail,
and so the aggregate could not move below the join. It has a result for all arguments.

**Merging a shard** stores each row's index at its hash, and reads the slot back. Equal keys thus agree on a row without a probe loop, a
cleared table or an unpredictable branch. A shard without repetitions is returned as it is.

**A combiner gave up too early.** It judged by its first shards, and the code of NULL is in the last. With 40% NULL customers it shipped 1.485e7 of 1.5e7 rows,
although only 8.5e6 groups exist. A shard that is twice as large as the previous one is now always merged.

**The block cache.** `malloc`, `free` and their locks were 18% of a shuffled grouping. Most of mimalloc's share was one load of a free list that had left
the cache. A query thread now reuses its last freed block of each size class, and empties that cache before it parks. The share fell to about 12%.

**Memory.** Exchange buffers and groups took process memory until none was left, and the next unreserved allocation then evicted the query. They now spill while a
fifth of the query memory is still free. Half of the CPU time near the limit was page faults, because each measurement forced the allocator to release its pages. That now
happens at every measurement only within one reserve of the eviction size. With the shrinking caches, five large groupings finished on nodes of 256 MiB, and four of them on nodes of 192 MiB.
They took 1.6 to 5 times their usual CPU time at 256 MiB. The float average still fails at 192 MiB. `test_group_spills.py` is smaller than the failing cases, and also passes on the earlier build.

## The roofline, and what is missing

A count of nearly unique pairs needs about 4 ns to decode, 3.3 to partition by consumer, 5 to pack, encrypt and unpack 10 bytes, 3.3 to partition by shard and 5.7 to
count: 21 ns for each row, computed from microbenchmarks on another machine. It takes 68 to 92 ns, down from 108 to 136. No function has a tenth of that.

My guess that hashing dominates was wrong: it was 5%. The time is in the number of passes. The rows are still partitioned three times (the combiner's shards, the router
and the consumer's shards), and become Arrow arrays twice. The two drivers now share their shards and kernels, but remain two. Texts are still decoded before an exchange.
A dictionary for each destination would not help on 300 nodes, where a destination receives fewer rows than a column has brands.

TPC-H and TPC-DS have flat profiles at this size, with no function above 5%, and they gained nothing. The geometric means of first executions after a restart were 162, 137 and 105 ms before
and 141, 150 and 108 ms after for TPC-H, and 164, 183 and 148 ms before and 188, 190 and 135 ms after for TPC-DS.
