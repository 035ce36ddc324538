# Coordinators chose different join orders, and each order built its own partial aggregates

Class stall. I found it while counting the executions of [delegated scans](../../design/delegated-scans.md): eight coordinators of one region caused twice as many as two did.

`EXPLAIN` of the main query on 36 local nodes looked up `items` first at seven of twelve coordinators, and `stores` first at the other five. Both joins keep all rows, so the two orders have equal costs, and each node's estimates from its
own partitions decided. A view includes the order of its lookups. So every node built, corrected and kept two sets of partial aggregates, and its standbys did the same.

This probably explains why the first traffic from all regions scanned the table twice and waited for up to 34 s on 30 machines, after six runs at one node had warmed it. That run's plans at other nodes were not recorded, so it is an inference.

The search now replaces a split only by one that is 2% cheaper, so a tie keeps the order of the query's text. Costs that differ by about 2% can still be ordered differently. Sorting the lookups of a view would close that too,
but must renumber their columns, and keep each filter after the joins that guard it. [300 machines needed that](join-order-of-a-few-coordinators-built-a-second-view.md).

The test is `test_all_coordinators_join_the_dimensions_in_the_same_order`.
