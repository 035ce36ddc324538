# The join order of a few coordinators built a second view on all nodes

Class stall. [The fourth run on 300 machines](../../design/where-the-time-goes.md#what-failed-in-the-fourth-run) (by a model) had joins that waited for 20 to 56 s in the first minute of price changes,
and for 15 to 27 s in a region that had just been cut off. Equal queries beside them took under 2 s.

**Cause.** Each of those queries had one of 18 coordinators: n33 to n35, n42 to n47, n54 to n56, n60 to n62 and n69 to n71. These are six whole replica sets, of the 24 that coordinated any query.
A node estimates a table from its own three partitions, which have 14 ± 4 of the 1,400 stores. One with too few expects the join with `stores` to remove sales, and so puts it before `items`.
That gain far exceeds the 2% of [the earlier fix](two-join-orders-built-two-views.md). The order was part of a view's identity, so the first such query, 22 s after the start, made all nodes build a second view under
price changes. At that moment the query threads of nearly all machines became busy, and a node with three partitions of about 52 segments ended with 314 partial aggregates.
The run recorded only the plan of n0. On 30 machines with the same data, one replica set of ten had another plan.

The six slow queries of the cut came from n35, n44, n47, n56, n62 and n71. I infer that their view was missing or out of date on a standby of that region. No record shows which.

**Fix.** A view sorts its lookups by their key columns, and first has those that keep a filter of their dimension. Filters between lookups move behind all of them. The scan of the other rows keeps the planner's order.

**Wrong guess.** The run's report blamed the build of one slow machine. The latencies had not been sorted by coordinator.

**Not taken.** Estimates that all nodes share would also give equal plans, but need a protocol, and still differ while they change. A wider tie only moves the limit.

**Cost.** A build can look up a dimension for rows that a later join removes. Saved partial aggregates with another order are built again once.

**Tests.** `sql/test_view_join_order.py` has two replica sets that choose different orders. `every_order_of_the_joins_uses_one_view` compares six orders with scans while the tables change.

**What remains.** Coordinators with different plans have different [delegates](../../design/delegated-scans.md), so they share no execution. Two filters that each read the sales and another dimension can still be in either order.
The first 15 s of that run had another cause, which is not established: n7 used its query threads for 14 s and then wrote slopes, while its standbys were still building.
