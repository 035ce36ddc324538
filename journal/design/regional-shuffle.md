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

## Why most large groupings still crossed the regions

12 of 13 queries of `large_groupings_2.sql` exceeded 10 s on 300 machines. Their plans were printed with that cluster's statistics
(`cargo test -p rumordb-query large_groupings -- --nocapture`). The same planner also ran once on 90 machines with 9e8 sales, links of
300 Mbit/s and no writes. The table has those times, all from before the changes. No change was timed by itself on separate machines.

| cause | measured before | change |
| --- | --- | --- |
| The regional combiner was chosen first, and then sent three copies of each group between the regions | 2.3 GB in `cohort_retention` (30 s), 1.4 GB in `units_per_customer_percentiles` (14 s) | It is used only where the stage cannot be split |
| A key computed from a window or an aggregate counted as unique, so raw rows were shuffled | 1.2 GB for 86 groups, 8.4 s | Such a key is assumed to have `rows^0.4` values. `min` and `max` inherit their argument's statistics |
| An alias hid a distinct count from its kernel | `monthly_active_customers_and_items` over 32 s | The alias is removed |
| Broadcasts and semi-join keys were costed by the bytes of one node | `unusually_large_quantities` over 32 s; its printed plan sent 2.3e6 keys to every node | Both are charged for link time: 13 times a node's on 300 nodes (computed) |
| The rule that separates distinct counts repeated a subquery's join | `categories_also_bought` over 32 s | It skips inputs with a subquery |
| Pairs of a skewed key were hashed by both columns, and shuffled again by one | `items_with_most_distinct_buyers` 32 s | Only heavy hitters are hashed by the second key, and row counts select the candidates for the first groups |
| A fused scan kept the NULL fraction of a column that it filters, and the false heavy hitter cost the join its split | a second shuffle in `lapsed_customers_by_region` | The estimate applies the filters. A skew below a tenth of a task's load is ignored |
| A split had to beat the links' nominal time | 674 MB crossed them in that query, 3.8 s | Link time counts twice |
| By reading: one avoided node made its region incomplete, which disabled every split | | A region needs 90% of the partitions |
| One pair of a customer and an item has 3e7 candidate matches in `fact_join.sql` (computed for 3e9 sales), but the customer has only 1 in 12,000 rows | busiest node 3.1 times the mean CPU | New segments record sampled values down to 1 in 16,384. A key's load is the product of its rows in both inputs |

Fused scans now drop the keys of other regions as their last step. On 3 local nodes, a forced `each_region` still took 2.6 times the CPU of `auto`
for the spend of each customer. The profile is decoding and gathers; the filter's hash is 2%, and about 30% with two keys.

## Not done

- The link speed is a setting and a node's 50 MB/s a constant. Neither is measured.
- No stage is planned from the observed sizes of its inputs.
- A shuffle of rows that were already shuffled, and a window's shuffle by ranges of groups, still cross the regions.
- The distinct count of a skewed column is extrapolated as if it were uniform: 5.2e6 for 1.2e7 items on 90 machines.
