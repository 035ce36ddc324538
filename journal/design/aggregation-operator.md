# One aggregation operator, and the passes around it

## The problem

After [the first changes](adhoc-operators.md), a shuffled grouping took 68 to 92 ns for each row, where about 25 are possible. The fused scan and
the plain plan each had a driver of their own for the same kernels. Joins on selection vectors were the other candidate.

## Method

Four local nodes of 2 threads and 2 GiB on a 32-core Xeon with a load of 50 to 190. Figures are CPU milliseconds of all nodes, without their maintenance
threads, and equal runs differ by up to 25%. Both builds had the planner and the SQL functions at optimization level 1. The data were the ten million orders of
`crates/workload/sql/web_shop` and TPC-H at scale factor 2. Every answer equalled DuckDB's.

The 20 queries of `queries.sql` and 52 further ones guided the work. The 30 of `queries_2.sql` were written afterwards, and no code changed after they first ran.

## Why not the joins

In a profile of TPC-H without Q18, the join operator had about 5% of the samples: building, probing and gathering. Scans had 55%, of which zstd was 8 points.
So even a free join would gain little, and I left it. In the retail queries, the aggregation had a third and the exchange a fifth.

## The operator

`kernels/src/grouping.rs` is now the only driver. Its three modes differ in how far they merge. The fused scan and the plain plan keep only their
conversions and their reaction to a lack of memory. The final phase thereby also got dense windows.

- A batch of 65,536 groups is ordered by shard in one buffer for each column. It used to become 128 small buffers, whose `malloc` and page faults were 7% of a count of pairs.
- A shard is merged in an array only if that has at most 48 bytes for each group. With 128-bit sums, eight slots for each group took about twice as long as hashing.
- A combiner now also recognizes unique keys that are dictionary codes, by comparing its groups with its rows.

## What each change gained

A build took 8 to 12 minutes, so the changes were built in two sets. The table gives, for each change, the query that it dominates. The first set also has the
changes to the shards and the router, which are worth about 14% of such a query, as the first row shows. Each figure is the lower of two executions, or in the second set a single one.

| change | query | before | after |
| --- | --- | --: | --: |
| shard buffers; the router scatters integers in one pass | a count by customer and product | 731 | 632 |
| the same, and the limit on arrays | float sums by customer and month | 2016 | 1446 |
| unique codes bypass the shards; short texts are interned as one word | a count by maker and customer | 1748 | 1173 |
| short texts alone | `DISTINCT` of a customer, a channel and a campaign | 1296 | 987 |
| a threshold for each window partition | the two largest orders of each product | 1441 | 381 |
| the same, with few rows in each partition | the first order of each customer | 1726 | 1152 |
| a sort no longer measured all its texts for each output batch | `lag` of a text | 3359 | 2389 |
| candidates for the first rows of a join | the newest orders with their customers | 928 | 31 |
| `date_trunc` caches the start of each day's period | cohorts by month | 2584 | 1777 |
| an accumulator for the `min` and `max` of text | two such calls by customer | 3738 | 1847 |
| second set: an existence test marks one row for each key | `INTERSECT` of customers | 1008 | 349 |
| `RANGE` offsets in the window operator | orders within seven days | 16449 | 1617 |
| moving `min` and `max` with a monotonic queue | the maximum of ten rows | 5967 | 2158 |
| `ntile` | four tiles for each customer | 2321 | 1543 |
| sums of floats in windows | the mean of each customer | 1926 | 1342 |

Not measured alone: prefetching in integer dictionaries and key filters, and the single buffer of the text accumulator. With one allocation for each group, `max_by` had gained nothing.

## Queries that were written afterwards

The builds alternated three times, and each query ran once after a restart. The later build also has the separate threads for short queries.

| geometric mean | before | after |
| --- | --- | --- |
| 30 retail queries | 544, 542, 588 | 451, 523, 494 |
| TPC-H | 173, 167, 184 | 167, 175, 161 |

That is 11% for the retail queries, against about 20% for the guiding ones without their outliers, and nothing clear for TPC-H. Three queries were about 20% slower, which is within the noise.
Two of them intern 300,000 distinct texts, where the new table grows by doubling and the old one reserved for a whole batch, so that may be real.
The worst is a row comparison `(a, b) IN (subquery)`, which is planned as two mark joins although `WHERE` needs only a semi-join.

On nodes of 192 MiB all 30 finished, once, with 2.3 times the CPU time in the geometric mean and at most 5.2 times.

## What I rejected, and wrong guesses

- **Giving up the combiner early.** Many combiners leave 70 to 85% of their rows. But the first 260,000 rows do not predict that: a uniform model
  underestimates skewed and time-ordered keys, and a wrong bypass can ship several times the bytes. I did not build it. Only keys that are nearly unique bypass it.
- **Text codes through an exchange** need a dictionary for each pair of producer and consumer, which does not pay on 300 nodes.
- I expected a row-wise packed key to halve the merge. The kernels were already within a factor of two of that estimate, and the profile has no function above 7%.
- My first measurement of the later build showed a gain of 60%. It summed the threads by name, and missed the new ones for short queries.

A count of nearly unique pairs still takes 63 ns for each row on this machine. Rows still become Arrow arrays on both sides of an exchange, and are partitioned twice.
