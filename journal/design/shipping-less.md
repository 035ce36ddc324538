# Shipping fewer rows

## Problem

Of 12 retail queries with millions of groups or two passes over `sales`, 11 took over 10 s on 300 machines. Percentiles gathered every
value on one node, a subplan ran up to four times, and rows that were already split by a key were shuffled again.

## Measurements

`large_groupings.sql` at scale 0.01 and TPC-DS at scale factor 2, on 6 nodes of 2 threads, one run of each. The machine had a load of 60 to
220 on 32 cores, so the tables give CPU seconds of operators, without planning, and no wall times. DuckDB 2.0.1 had 4 threads. "Before" is
fdb6bb5. "After" is 2db053b, which also has a faster fused scan and caches dimension columns, so no row isolates its change.

| query | change | CPU s before | after | DuckDB | MB before | after |
| --- | --- | --: | --: | --: | --: | --: |
| `sale_amount_percentiles_by_region` | histogram, then the values of the marked buckets | timeout | 1.29 | 8.38 |  | 1.0 |
| `typical_quantity_by_category` | (value, count) pairs | 7.14 | 0.25 | 7.76 | 103.2 | 3.3 |
| `customers_above_twice_the_mean` | shared aggregate; the subquery becomes a join | 2.49 | 1.11 | 6.28 | 46.2 | 20.3 |
| `items_with_largest_growth` | shared aggregate, shuffled by the join key | 2.40 | 0.87 | 4.12 | 52.9 | 17.9 |
| `customers_by_active_months` | one branch for each distinct argument, shuffled by customer | 44.17 | 4.98 | 10.34 | 376.7 | 242.6 |
| `reach_of_top_items` | one branch for each distinct argument | 63.74 | 27.03 | 22.22 | 512.9 | 398.4 |
| `cohort_retention` | shuffle by the join key | 9.03 | 3.82 | 10.38 | 306.7 | 194.4 |
| `revenue_by_category_with_unsold_items` | aggregate of the inner join, left-joined to the groups | 7.78 | 0.37 | 4.96 | 175.3 | 0.0 |
| `top_items_of_each_region` | rank filter | 5.60 | 2.38 | 11.43 | 67.9 | 43.3 |
| `first_purchases_by_format` | rank filter | 23.25 | 12.29 | 13.26 | 197.1 | 59.8 |
| `favorite_categories` | shuffle by customer (17.4 s alone), rank filter | 24.72 | 9.49 | 17.14 | 226.2 | 120.7 |

Over all 22 queries, DuckDB's CPU time divided by ours went from 1.44 (without the timeout) to 3.4. The worst is 0.82. These queries guided
the work, so new ones will gain less. For TPC-DS the same ratio went from 0.65 to 0.88, and the worst from 0.05 to 0.14.

| TPC-DS | cause | CPU s before | after |
| --- | --- | --: | --: |
| Q40, Q78, Q80, Q93 | a left join was a barrier for the join order, and ran as a lookup by a unique key | 0.8, 5.6, 4.7, 3.1 | 0.07, 1.0, 0.19, 0.12 |
| Q4, Q11 | seven texts of `customer` were group keys in the shuffle. The lower level now groups by the join key | 9.6, 3.8 | 1.2, 0.9 |
| Q14, Q23, Q47, Q57, Q65 | one aggregate was computed for each reference | 5.8, 7.6, 3.1, 1.4, 0.6 | 1.9, 4.3, 1.3, 0.8, 0.3 |
| Q95 | semi-join keys did not reach the shared scan of a self-join | 1.5 | 0.7 |

## Decisions

**Sharing.** Materializing a `WITH` query before the optimizer would keep filters out of it, and Q4 reads one such query six times with
different filters. So copies are compared after the optimizer, by value numbering, which also finds a subquery that was typed twice. Only
aggregates are compared. A global window's sample used to be a query of its own, which cannot read another query's stage. The bounds of its
ranges are now a value that is computed and broadcast within the query, and they cover all sort keys, so `ORDER BY count, customer_id` splits
evenly. That applies from a million rows and was tested but not timed.

**Percentiles.** Pairs of a value and its count suffice for quantities. Amounts have too many values for a combiner, so a histogram on a
logarithmic scale, which needs no statistics, precedes them. The price is a second scan. Values within a fraction of a percent of each other
share a bucket, and then cost as much as plain pairs.

**Several distinct counts** were one aggregate with a grouping set for each argument, which no kernel runs. Branches read the input again.

**Rank filter.** DataFusion's `PartitionedTopKExec` was tried first (its encoding is in e689560): 2.6 CPU s for `top_items_of_each_region`,
as now. It keeps a heap for each partition, so it was used only for few partitions. Ours keeps 32 bytes for each rank, and may forget them
when it lacks memory. It still costs about 400 ns for each row with 500,000 partitions.

**The highest sums** use thresholds, as in the TPUT algorithm, but verify the result in a second pass, which admits negative values and
`HAVING`. On 36 local nodes, one run:

| query | MB, shuffle | MB, thresholds | CPU s, shuffle | CPU s, thresholds |
| --- | --: | --: | --: | --: |
| top 100 customers | 93 | 21 | 2.9 | 7.2 |
| top 100 items | 43 | 8 | 1.5 | 6.3 |

The added CPU time is probably each task's heap of 10,000 rows, which grows little with the data. Because of it the rewrite applies only above 64
partitions. It has not been timed on separate machines. If the sums are too even, both passes are wasted.

On 90 machines the top 100 customers then took 5.5 s, and the first pass alone 288 CPU s. `customer_spend_deciles`, which shuffles the same
groups, took 3.7 s and 105 CPU s. So the thresholds for sums were removed (3d36cce has them). They remain for distinct counts, whose rows no
combiner reduces.

## Plans that used one node

24 further model-written queries were planned with the statistics of 300 nodes. These shapes put most rows on one node or in one thread.
The figures are CPU seconds of single runs on 3 local nodes of a busy machine, at scale 0.005 and TPC-DS scale factor 2. The rows marked † also
include faster window and aggregation operators.

| query | change | before | after |
| --- | --- | --: | --: |
| `items_with_most_distinct_buyers` | candidates from row counts | 8.58 | 1.00 |
| `monthly_active_customers_and_items` | lists of distinct values | 1.03 | 0.33 |
| `NOT IN` over two months of customers | a first pass counts NULLs, then an anti join † | 0.89 | 0.15 |
| distinct customers by `ROLLUP (region, format)` | one aggregate for each set † | 6.95 | 0.49 |
| TPC-DS Q67 | each set merges a finer set † | 6.84 | 3.00 |
| `avg(quantity) OVER (PARTITION BY store_id)` | a join with the groups † | 7.60 | 0.50 |

Over all 99 TPC-DS queries the CPU time did not fall: the geometric mean of the ratios was 1.04. Estimates of scans were 15% of the samples
of a node that planned those queries, in a build with an unoptimized planner, and are now cached within a query.

## Failures and what remains

- Treating the division in `avg` as able to fail sent correlated averages through a domain, and doubled Q6. It is now exempt.
- Distinct counts of pairs such as (item, customer) still ship nearly every sale, and a skewed key sends them through DataFusion's combiner.
- A fact-to-fact join reduces only one input by the keys of the other.
- Q37, Q54, Q72 and Q85 took 1.6 to 2.4 times their earlier CPU time in the last run. Q54 runs one subquery three times, because the fused scan
  evaluates it twice during planning and then uses neither result. The other causes were not established.
