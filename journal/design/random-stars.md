# Random star queries, and the cost of the scan

Unless a figure says otherwise, it is measured CPU time from `system.last_query` on a busy machine with AVX-512, from a build whose planner was
not optimized. Equal runs differed by up to a third.

## The search

The earlier generator had one schema with integer keys and no NULL key, and reported a speedup of 11.5. `compare_stars.py` has four key types,
missing rows, subqueries as dimensions, and with `--modify` an update or deletion before each query. DuckDB had three threads in these runs.

| seed | build | scale, nodes | queries | wrong | speedup in CPU time | below 1 | worst |
| --- | --- | --- | --: | --: | --: | --: | --: |
| 1 | before the changes below | 0.0007, 4 | 480 | 0 | 3.0 | 62 | 0.27 |
| 2 | before | 0.003, 3 | 200 | 0 | 5.1 | 17 | 0.16 |
| 3 | before | 0.0007, 7 | 400 | 0 | | | |
| 4 | after | 0.003, 3 | 300 | 0 | 6.2 | 7 | 0.42 |
| 6, integer keys | after | 0.003, 3 | 150 | 0 | 6.6 | 4 | 0.43 |

Each row below is a query of seed 2 that had this cause, in ns for each sale at scale 0.006 on six nodes. The second build also has the scan
changes of the next section, which save a few ns.

| cause | change | before | after |
| --- | --- | --: | --: |
| After a lookup with several rows for a key, no key could use any later lookup | Only the outputs of that lookup are excluded (with the next change) | 691 | 62 |
| DataFusion's window operator, for three rows of each item | The owner sorts once and numbers the rows | 183 | 54 |
| A filter on sales made a price history too large to repartition | The eighth applies to the stored sales | 553 | 46 |
| `LEFT JOIN (items JOIN brands)` was a hash join | Outer lookups, and a `CASE` around each column | 174 | 16 |
| `stddev` of a quotient allocated for each row | Limbs of 56 bits | 145 | 101 |
| `min` of a text beside many groups is not fused | A limit of 25% of the rows instead of 0.5% | 127 | 146 |

The last change did nothing for that query, whose estimate still exceeds the limit. Its gain is not established.

`exp` in binary fixed point cut the wall time for 10,000 `NUMERIC` values, from one sample each: `ln` from 1.08 to 0.24 s, `log` from 2.68 to 0.23,
`exp` from 1.53 to 0.11 and `power` from 2.29 to 0.44. An integer square root gained nothing (0.105 and 0.120 s).

## The scan

One node held a model of a partition of the 300 machines: 1e7 sales of 3.15e6 items. Those machines load side by side, so a vector of the model
spans several weeks, and the week is computed for each row.

As a roofline, a C program with only the main query's loops took 5.2 ns for a row on the same machine: unpacking 2.4, the gather of prices 1.3,
that of regions 0.5, arithmetic 0.3 and the sums 0.6.

| variant of that program | ns for a row in the affected loop |
| --- | --- |
| prefetch one line of the next page in each iteration of unpacking | 1.2 to 1.3 instead of 2.4, and 4.0 in all. Chosen |
| prefetch a whole page at once | 2.5 instead of 2.4 |
| gather prices without prefetching; with AVX-512; 256 rows ahead instead of 96 | 1.7; 1.8; 1.3 instead of 1.3 |

Two changes to the scan landed together: that prefetch, into a buffer that is not zeroed first, and comparisons with the starts of runs
(`kernels/runs.rs`) instead of a gather. Only profiles separate them: unpacking and zeroing fell from 30 to 11 ms for a query, and the gather that served
prices and weeks from 28 to 16 ms. The table has medians of 15 executions, in two alternating runs.

| query, ms | before | after |
| --- | --- | --- |
| main query | 97, 98 | 64, 62 |
| without `items` | 65, 58 | 44, 42 |
| one store, whose filter had decoded the dictionary for each row | 32, 30 | 19, 18 |
| one week | 9, 11 | 10, 11 |

The goal was half. **On a quiet machine the gain was small:** at scale 0.1 on 12 nodes, without AVX-512 and with sales in time order, the main query took
121, 128 and 119 ms before and 121, 118 and 108 ms after. There the week is constant in nearly every vector. Why the prefetch gained so little is not known.

One day by category converted and packed a value for every entry of its segments. Resolving only the gathered ids cut it from 9.9, 10.4 and 11.1 ms
to 6.4, 6.9 and 8.1. The recent queries of [the earlier figures](earlier-figures.md#star-queries) were timed before this change.

## What remains

- One store's query still reads every `store_id`. A list of the rows of each code would avoid that, for 2 to 4 bytes of cache for each row.
- The price history took 194 ns for a sale at scale 0.1, and about 90 at scale 0.006. Each task fetches all versions of its items in every query.
  Three of the four random queries that were slower than DuckDB at scale 0.1 read `prices`. Their plans at that size were not examined.
- A semi-join reduction below a grouped dimension (`group_reduction.rs`) keeps the scan from fusing it: 282 ns for a sale.
- `stddev` of a quotient under `ROLLUP` is evaluated outside the scan, once for each grouping set.
- There is one bit packer, `segment/bit_packing.rs`, which both wire formats call. The evaluators, aggregations and joins were not merged.
