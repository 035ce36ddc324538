# Keeping a large shuffle inside the regions

## The problem

On 300 machines a `GROUP BY customer_id` ships 12 GB. Hashed over all nodes, two thirds of that cross links that carry 0.75 GB/s
together: 10.7 s (computed), during which replication waits too. The planner therefore ran such a query in the coordinator's region,
which left 200 of the 300 machines idle.

## Options

| option | scans per node | bytes per working node | bytes between regions |
| --- | --: | --: | --: |
| `cluster`: hash over all nodes | 1 | 40 MB | 8 GB |
| `one_region` | 3 | 121 MB | 0 |
| `each_region`: every region scans everything and keeps a third of the keys | 3 | 40 MB | 0 |

`each_region` needs no change in the scheduler or in the consumers. The producer stage gets one task for each partition and region, and
the router of each task drops the rows whose consumer is in another region. A key is kept by exactly one of the three tasks, so the
three need only agree for each key, not in their batches or their partial aggregates. Heavy hitters and the NULL keys of a self-join
are not routed by hash; the task in the partition's first region keeps them all.

The region is only a preference. When a region is lost, its tasks run on other replicas and drop the same rows as before, so the answer
stays exact. The planner chooses the split only while every region can read every partition.

A stage with a volatile expression, a limit or a window is not split, since its three runs could disagree. Nor is a stage that reads
another shuffle, because its input exists in one region only. For those the planner still compares `one_region` with `cluster`.

## Measurements

300 machines of 2 cores, 3e9 sales, 60,000 rows/s, `EXPLAIN ANALYZE` with `SET rumordb.shuffle_scope`, single executions in this order.
`auto` chose `each_region` for all three. The answers of these executions were not compared; the differential tests compare all scopes.

| query | `each_region` | `one_region` | `auto` | CPU s, `auto` / `one_region` |
| --- | --: | --: | --: | --: |
| sales per customer | 10.2 s (first read of the column) | 10.9 s | 5.1 s | 463 / 284 |
| half a year per customer and item | 5.7 s | 8.8 s | 4.8 s | 381 / 240 |
| `fact_join.sql` | 10.4 s | 15.4 s | 9.7 s | 481 / 411 |

The median consumer task fell from 3.3, 3.0 and 5.1 s to 1.0, 0.9 and 1.6 s, as expected. The median tasks of both stages add up to 2.2,
1.8 and 2.4 s. The rest of each time is the slowest machine, on which a task took 2 to 3 times the median. In the fact join one task took
7.4 s with 2.9 times the mean CPU, so some skew remains there.

## Not done

- The rows are dropped after the partial aggregation. Dropping them in the scan would save most of the extra CPU.
- The cost model assumes 1 Gbit/s between regions and 50 MB/s for a node. It does not measure them.
