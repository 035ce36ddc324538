# Skew in the hash shuffle

## Problem

One item has 9% of all sales, and 40% of the sales have no customer. The busiest of 30 nodes must
stay within 1.2 times the mean, in bytes received and in CPU time, even with `join_strategy = shuffle`
and `combiner = off`.

## Three sources of imbalance

Measured with `EXPLAIN ANALYZE` of `revenue_by_region_week`, 3e7 sales, 30 in-process nodes,
`skew_handling = off`:

| exchange | busiest node against the mean, bytes | cause |
| --- | --: | --- |
| by `item_id` | 3.53 | the promoted item |
| by `store_id` | 1.41 | 1,400 unequal keys on 30 nodes |
| by region and week | 1.83 | 312 groups on 30 nodes |

Handling the promoted item alone would have missed the target. Each source has its own remedy:

1. **Frequent keys** stay on their nodes, and their matches are replicated. The keys come from
   storage's statistics, which follow live writes, and are fixed in the plan. NULL is one of them where
   the join must keep its rows; elsewhere those rows are dropped before they move. For a composite key
   every combination of frequent values counts, since a false entry costs almost nothing.
2. **Few keys** are all heavy hitters. Replicating the matches of all keys is a broadcast, so the
   shuffle becomes one, and `EXPLAIN` says why.
3. **Few groups** normally vanish in the combiner. Without it, raw rows are spread by a hash salted
   with the producer's index, and aggregated in two phases.

With 27 heavy hitters the exchange by `item_id` was still at 1.15, because of the Zipf tail. Storage
now keeps 256 per column, and a key counts from 0.5% of a task's load instead of 2%. The whole query
went from 1.09 to 1.07.

## Outer joins

Replicating a preserved row emits it, padded with NULLs, in every task that has no match.

- *Route the first row of each hot key by hash, as a witness for one task.* Rejected on paper: which
  row is first differs between attempts.
- *Count the tasks in which a row was unmatched.* Rejected on paper: it needs another exchange of the
  whole join output.
- *Confirm the keys first (chosen).* Planning looks for the hot keys at the query's cut. A key that
  exists has a match, so all its padded rows are dropped; one that does not is hashed. This costs a
  scan of the key column (0.5 of 3.7 CPU seconds), and is valid for one integer key without another
  condition. Other joins whose preserved input faces a hot key get no handling, and neither do the
  NULL keys of a full join.

## Results

Measured from `system.last_query`: 30 node processes on one 32-core x86-64 VM, 3e7 sales,
`join_strategy = shuffle`, `combiner = off`, three runs. Figures are the busiest node against the mean.

| query | bytes, off | bytes, on | CPU, off | CPU, on |
| --- | --: | --: | --- | --- |
| `revenue_by_region_week` | 1.96 | 1.07 | 1.32 to 1.38 | 1.11 to 1.22 |
| `repeat_purchases_by_region` | 2.16 | 1.01 | 1.41 to 1.48 | 1.13 to 1.22 |
| `items LEFT JOIN sales` | 3.53 | 1.10 | 1.78 to 1.85 | 1.16 to 1.31 |
| `sales LEFT JOIN sales` on `customer_id` | 15.04 | 1.03 | 3.44 to 12.91 | 1.32 to 1.61 |

The machine had a load average of 90 to 130 from other work. Eight more runs of the first query gave
1.11 to 1.22, and runs at a load of 400 to 600 gave 1.24 to 1.57. A query without any skew showed 1.14
to 2.2 under those loads. Summing each node's CPU time over the eight runs removes most of that noise:
1.43 with handling off, and 1.05 with it on. No run on a quiet machine exists yet.

Handling is not free: `items LEFT JOIN sales` takes 4.6 CPU seconds with it and 2.7 to 3.3 without.
