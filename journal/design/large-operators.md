# Aggregates, sorts and windows over millions of keys

## The problem

Eight queries over 3 or 4 million rows of text failed with `53200` on a node of 512 MiB, although the docs said that they spill. Six
failed in the fused scan, which keeps every distinct text of a grouping key. DataFusion's window operator held its whole input for
`count(*) OVER (PARTITION BY ...)`, and its heap for `OFFSET 2000000` does not spill.

In a profile of both sets of large groupings, DataFusion's group tables and the kernel's clearing of new pages led. A `lag` for each
customer took about 1,400 ns for each row.

## Decisions

| operator | chosen | not chosen |
| --- | --- | --- |
| aggregate | One operator on the fused scan's kernels, for all phases, `FILTER` and grouping sets. It spills by key hash, as the join does. | The earlier wrapper served one phase, and spilled through a second, DataFusion aggregate. It is deleted. |
| text keys in a fused scan | The planner does not fuse a grouping whose distinct texts it estimates to be too large. | Starting new dictionaries in mid-scan would need no estimate, but all workers and lookup tables of a task share them. |
| sort | Keys are packed into the bits of their ranges and sorted by radix. DataFusion's external sort takes over when memory is short. | Sorting each hash part of a window's input would fit the caches, but later operators rely on the declared order. |
| window | Whole partitions are evaluated in batches, with sums as differences of running totals. | DataFusion's operator keeps a state for each partition. It remains for a partition that exceeds memory. |
| rank filter | It sorts a buffer and keeps the first rows. A `LIMIT` above 1,000 uses it too. | The table of each partition's lowest keys took 400 ns for each row. It is deleted. |
| frequent join key | After 64 entries, a chain is cached as lists of rows. | A table without chains has as many cache misses for unique keys, by counting. Not built. |

DataFusion still aggregates floats, texts and arrays, and groups by floats or by more than three texts.

## Measurements

Operator CPU seconds from `system.last_query`, at scale 0.01 on 3 local nodes of 2 threads. The 32-core machine had a load of 40 to 90.
The builds alternated three times, and each figure is the lower of two executions. All answers equalled those of the first build.
b10ad8c adds these operators. The last build also has the changes of the next section, and changes of the planner and the fused scan.
Those replaced the plans marked *.

| query | 3d36cce | b10ad8c | last build |
| --- | --- | --- | --- |
| `days_between_purchases` | 6.75, 6.22, 6.41 | 1.03, 1.10, 1.25 | 0.92, 0.89, 0.95 |
| `abc_classification` | 1.04, 0.89, 0.84 | 0.39, 0.40, 0.33 | 0.33, 0.27, 0.34 |
| `first_purchases_by_format` | 8.71, 8.26, 9.21 | 4.11, 3.87, 4.04 | 3.74, 4.24, 4.41 |
| `preferred_store_format` | 3.79, 3.28, 3.28 | 1.74, 1.49, 1.83 | 1.50, 1.43, 1.63 |
| `items_with_most_distinct_buyers` | 19.0, 17.2, 15.0 | 9.21, 9.22, 8.47 | 1.57, 1.51, 1.78 * |
| `favorite_categories` | 9.94, 9.75, 8.90 | 5.73, 6.58, 6.10 | 6.19, 5.50, 5.79 |
| `customers_by_brand` | 13.2, 12.1, 11.6 | 13.3, 11.9, 13.3 | 10.0, 9.68, 8.69 |
| `customers_and_items_by_store` | 6.75, 6.37, 6.27 | 6.48, 6.86, 7.20 | 2.88, 3.25, 2.74 * |
| `repeat_buyers_by_brand` | 2.27, 2.54, 2.29 | 2.54, 2.01, 2.41 | 2.36, 1.86, 1.99 |
| `unusually_large_quantities` | 2.91, 2.89, 2.88 | 2.73, 2.68, 3.35 | 2.39, 1.95, 2.29 |
| `fact_join.sql` | 1.80, 1.93, 1.67 | 1.85, 1.60, 1.80 | 1.35, 1.31, 1.47 |
| main query, `join_strategy = shuffle` | 5.22, 4.79, 5.25 | 5.14, 5.21, 4.89 | 4.54, 4.49, 4.24 |
| the same with `combiner = off` | 8.07, 7.37, 7.98 | 7.90, 8.59, 8.32 | 7.45, 7.46, 7.95 |

These queries were among the slowest, and guided the work. Over all 43 of both sets and `fact_join.sql`, b10ad8c was 1.30 times as fast,
in one run without alternation. TPC-H at scale factor 2 gained nothing (0.98): reading and decompressing pages lead its profile, and
Q10, Q18 and Q20 took 20 to 50% more in that one run.

## Fewer bytes

A NULL no longer takes a packed value. From 24 consumer tasks on, a router also sorts its rows by the hash of a single `BIGINT` key. That
hash is a bijection, so the key travels as differences of hashes. One run of each on 30 local nodes with 2.3e7 sales and
`shuffle_scope = cluster`:

| query | MB at b10ad8c | MB after | CPU s at b10ad8c | CPU s after |
| --- | --: | --: | --: | --: |
| sales per customer | 89 | 68 | 1.62 | 1.79 |
| `visit_frequency_histogram` | 97 | 76 | 2.96 | 3.16 |
| `customers_above_average_units` | 99 | 80 | 1.90 | 2.06 |
| `days_between_purchases` | 48 | 41 | 1.08 | 1.26 |

These queries have no NULL keys, so they show the sorting: about 8 ns of operator time for each byte saved in the first three. That loses on
loopback. It should win where TLS and a tunnel share two cores with the query, and on links between regions, but was not timed there.
NULLs alone took `customers_by_brand` from 219 to 170 MB on 3 nodes.

Not measured apart: prefetching in joins, group table entries of 32 bits, texts as codes within a router, dropping the rows of other
regions before they are buffered, and reusing the last period in `date_trunc`. A self-join with about 1.4e7 candidate pairs of one key
went from 1.71, 1.42 and 1.76 s to 1.21, 1.36 and 1.29 s with all of these and the cached chains.

## Memory

In the first execution of `first_purchases_by_format` after a pause, half of the samples were the kernel clearing pages, because mimalloc
returns freed memory after 4 s. Nodes of at least 1 GiB now keep it for 60 s, unless they approach their limit. The tables above do not show
this, since their executions follow each other at once, and its gain was not measured.

The [recycling allocator](expressions.md#the-allocator) was switched off within one binary, alternately, with the lowest of 10 executions:

| query | recycling | mimalloc alone |
| --- | --- | --- |
| main query | 0.149, 0.139, 0.157 | 0.133, 0.121, 0.165 |
| `top_items` | 0.248, 0.182, 0.173 | 0.248, 0.236, 0.229 |
| `distinct_customers_by_region` | 0.261, 0.193, 0.205 | 0.236, 0.207, 0.229 |

Over 15 queries mimalloc alone took 0.84 to 1.37 times as long, with a geometric mean of 1.03. That is within the noise of this machine,
so the unsafe code is deleted. Commit 6558c77 still has it.

## Faults

Nine joins, groupings and windows over 1.2 million rows ran in all three shuffle scopes, while a random node or region was killed or paused
at a random time. Every answer was compared with DuckDB's, and none was wrong.

| cluster | build | exact | of those, after a retry | `53200` |
| --- | --- | --: | --: | --: |
| 7 nodes of 512 MiB in 3 regions | 3d36cce | 83 | 63 | 0 |
| 8 nodes of 256 MiB in 6 regions | 3d36cce | 64 | 47 | 12 |
| the same | these operators | 48 | 25 | 7 |

The failures need no fault, and remain. They are two queries on a text key with `each_region` forced, where a node runs about six scans at
once; the other scopes and `auto` succeed. I blamed the routers and limited their buffers to 1/128 of the query memory, which did not help.
In a profile of page faults, most new memory holds the text dictionaries that the scans decode without a reservation.

## What remains

- A forced shuffle of the main query takes 150 ns for each sale, against a roofline of 20. No function has a tenth of that. Each operator
  widens, copies and gathers Arrow columns, a decimal as 16 bytes, and the join's table exceeds the caches.
- A percentile or mode of a text still collects its distinct values on one node, and fails if they do not fit.
- The first version handed rows of 2 KB to DataFusion's external sort, whose batches of 8,192 rows exhausted a node of 256 MiB. It now gets
  a batch size in bytes. DataFusion's repartitioning and merging within a task still count rows.
