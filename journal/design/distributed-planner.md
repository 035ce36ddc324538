# The structure of the distributed planner

## Problem

A DataFusion logical plan must become a tree of stages in a few milliseconds, with every row
counted once. DataFusion plans for one process: it keeps the written join order, repartitions by a
hash of its own, and lets operators share state (dynamic filters, scalar subqueries, CTEs).

## Options

**Cut DataFusion's optimized physical plan at its repartitions.** Rejected on paper. The join
strategy, the side that stays and the heavy hitters would be decided after the operators are placed,
and storage's partitioning is invisible to that optimizer.

**Cut the logical plan, then run the physical optimizer on each stage.** This was the first design.
It was dropped before it was written, for two reasons. An exchange already splits rows among a
task's threads, by the storage hash. DataFusion would either repartition them again, or, if told that
they are hashed, pair them with its own hash on the other side of a join and lose matches. And its
planner checks every plan for satisfied requirements, so it cannot build one operator at a time.

**Build the physical operators directly, in one bottom-up pass (chosen).** Each logical node extends
a fragment that knows its location and the key by which it is split. Of DataFusion's physical rules
only projection pushdown and cooperative yielding run, so no dynamic filter exists that could cross
a stage. The price is the code that places thread-level operators.

## Subqueries that run during planning

An uncorrelated scalar subquery runs first, at the query's cut, and becomes a literal. The
alternative, a cross join with a one-row stage, adds the same barrier, and hides the value from
partition pruning, min/max pruning and the fused scan. The costs: `EXPLAIN` runs such subqueries,
and an error in one is raised even where PostgreSQL would not have evaluated it.

## Statistics

A hash partition is a uniform sample, so the coordinator scales up its own replicas and sends no
message. Distinct counts do not scale linearly. They are solved from the expected number of values
in a sample of equally frequent ones, and the count within one partition is kept too, because that
decides whether a combiner pays.

Wrong guesses:

- The rows left by a combiner were first estimated by drawing with replacement. That says a unique
  key shrinks to 63% on one node and 79% on two. Sampling without replacement gives 100%.
- A fused scan first reported only row and distinct counts. The join above it in
  `repeat_purchases_by_region` then saw no heavy hitter, and the busiest of 30 nodes received 1.58
  times the mean. With the table's statistics passed through, it is 1.02 (measured).

## Evidence

Measured on a 32-core x86-64 VM that other builds shared. All 22 TPC-H queries at scale factor 1
equal DuckDB's rows: on 12 node processes with default settings, and on 7 in-process nodes under each
forced strategy. `EXPLAIN ANALYZE` shows 2 to 12 ms of planning for those without a scalar
subquery, and 2 to 4 ms for the retail queries.

`cargo test -p rumordb-query` compares results with single-process DataFusion, at thresholds so low
that tables of 900 rows use merge trees, several threads and heavy hitters. Planted faults:

| fault | caught by |
| --- | --- |
| replicated rows of an outer join are not dropped where unmatched | join matrix, fixed and random queries |
| a full join keeps the split of its left input | random queries only |
| eager aggregation counts a NULL-padded row as no row | nothing at first; now a fixed query |

6,000 random queries on 5 nodes, each under two combinations of settings, show no difference
(`RUMORDB_RANDOM_QUERY_COUNT=6000 cargo test --release -p rumordb-query random`).

Both sides of that comparison share the SQL front end and DataFusion's logical optimizer, so it
cannot find their faults.
