# Expressions in the fused scan

## Problem

The main query was 8 times faster than DuckDB, and 15 times slower with its discount written as a percentage. The scan had lists of
the expressions and aggregates that it accepted, and everything else ran row by row.

All figures are CPU nanoseconds for each sale, from `system.last_query`: 3 nodes, scale 0.01, on 32 cores with a load of 50 to 170, and
an unoptimized planner. The main query took 6 to 12 in these runs, so smaller differences than a factor of 2 between rows mean little.

## Evaluation

| expression | before | after | change |
| --- | --: | --: | --- |
| `price * (1 - discount / 100)` | 1,632 | 12 | a quotient has a scale for each vector; a divisor with a finite reciprocal is a multiplication |
| `revenue / 1.24` | 612 | 17 | dividends fall into a few classes of equal scale, and need no wide division |
| `round(revenue / 1.24, 2)` | 453 | 12 | one floating-point division, which is exact below 2^51 |
| `to_char(sold_at, 'IYYY-IW')` | 752 | 12 | each function declares the periods in which it is monotonic |
| the week in `Europe/Helsinki` | 62 | 11 | the same; segments share the steps that were found |
| a sum of floats | 54 | 24 | summed exactly, as multiples of a power of two |

The next rows compare with the state after those changes.

| expression | before | after | change |
| --- | --: | --: | --- |
| a quotient divided again | 181 | 35 | one 256-bit division for each distinct divisor |
| `max` of a quotient; `stddev` of a float | 202; 87 | 47; 44 | the scan computes the inputs of an aggregate that it cannot split |
| a zone that depends on the region | 459 | 79 | offsets are cached for each zone and day |
| `left(brand, 8)` after a `LEFT JOIN` | 75 | 31 | results are indexed by the id of the operand, without hashing |

Sums of quotients and floats could have had accumulators of their own, in 256 bits and in floating point. Instead the unit of their
values is a hidden grouping key, which is constant in a vector. So windows, hash tables and shards needed no change.

Rounding a nested quotient at 24 digits would have kept it in 128 bits. It was not built: `x / 1` could then differ from `x`, and so
the average of one row from that row.

## Plans

Timing 45 phrasings showed that the worst ones were now plans, not expressions. "Timeout" is over 3 s.

| phrasing | before | after |
| --- | --: | --: |
| sums by store and item, or by store and day, that are summed again | timeout; 31 | 11; 11 |
| `count(DISTINCT sale_id)` beside the revenue | 271 | 14 |
| the price from a scalar subquery; from a `LATERAL` subquery | timeout; 276 | 7; 7 |
| a range join with `generate_series` | timeout | 12 |
| `stores LEFT JOIN sales LEFT JOIN items` | timeout | 13 |
| a `UNION ALL` of gross amounts and discounts | 86 | 10 |
| `SELECT DISTINCT` with `sum() OVER` | timeout | 7 |

## Random queries

| run | geometric mean of DuckDB's CPU time over ours | worst |
| --- | --: | --- |
| seed 1, 50 queries, after the first table | 7.6 | 4 exceeded 5 s |
| seed 2, 40 queries, after all tables | 9.6 | 0.57 |
| seed 3, 70 queries, with the estimates below | 11.5 | 0.64, for `stddev` of a quotient; then 2.7 |

I took the two worst of seed 2 for slow aggregates. They shuffled 600 and 900 MB, because weeks written with `to_char` or a division were
estimated as 18 million groups. The estimate now uses the same periods as the scan. The later runs also include other changes of joins.

## The allocator

Alternating runs with the recycling allocator and with mimalloc alone, each the lowest of 12 executions:

| query | recycling | mimalloc |
| --- | --- | --- |
| main query | 7.3, 6.8, 5.8 | 7.5, 8.4, 6.4 |
| `revenue / 1.24` | 12.3, 11.1, 9.0 | 14.8, 11.0, 10.2 |
| top items | 11.5, 14.4, 12.2 | 13.3, 14.2, 13.0 |

It won 7 of 9 pairs, by 9% on average, but was [later removed](large-operators.md#memory). The calls of mimalloc were not inlined in this build, which favors the recycling.

## What remains

- The main query's own scan is unchanged: 5.6, 8.8 and 8.1 before, and 5.9, 6.5 and 7.9 after. Gathering prices has 20% of its samples
  and unpacking 13%.
- Roots, logarithms and powers of `NUMERIC` values still allocate for each distinct operand.
- Scalar functions of floats take 70 to 90, three to five times as long as in DuckDB, because they go through one `Value` for each row.
- `min` and `max` of a text with many values, `max` of a quotient and statistics of floats or quotients are aggregated outside the scan.
