# Volatile and failing expressions in the optimizer

## Problem

`GROUP BY item HAVING random() < 0.1` returned every item with a tenth of its count, a `random()` above a join sampled one input,
and `ON CASE WHEN size <> 0 THEN 10 / size < maximum END` divided by zero. The random queries had missed all three, because they
had no volatile call, and no failing operation outside the outermost select list.

## Options

| option | result |
| --- | --- |
| guard each rule that ignores volatility | needs a new audit at each upgrade of DataFusion, and does not help where the binder repeats an operand |
| pass a number to each call, as in `random(7)` | not built: a function of literals risks counting as a constant in physical plans |
| give each call an identity, and compute it in a projection below its operator | chosen. Other rules see only a column. It replaced three workarounds in the binder, `volatile_keys.rs` and two refusals |

An outer join's condition has no operator below it, so its calls stay there, hidden from two rules. PostgreSQL moves a volatile
condition on one table's columns to that table's scan. We evaluate it for each joined row, as the query is written.

## Audit of DataFusion 56

"Read" means that the source was read for this question. The others were judged by what they move, and by the tests below.

| rule | finding | action |
| --- | --- | --- |
| `push_down_filter` (read) | moves volatile conditions below aggregates, joins, `DISTINCT` and `UNNEST`; copies them across keys and out of `OR`; merges two equal ones | the projection; hidden in outer joins |
| the same | runs a cast before an earlier guard that has a function call | order kept |
| `eliminate_limit` | removes `OFFSET 0`, which users write as a fence | kept while it stops a condition that can fail |
| `extract_equijoin_predicate`, `eliminate_cross_join` (read) | make a volatile equality a hash key; lift a condition above further joins | the projection; hidden in outer joins |
| `simplify_expressions`, `eliminate_duplicated_expr` (read) | treat equal calls as one; `coalesce` of a volatile value is eager. `CASE` becomes `AND` only over columns and literals | identities, and the projection |
| `decorrelate_predicate_subquery`, `scalar_subquery_to_join` | evaluate a subquery once for all outer rows, also for inner rows that match none, and outside its `CASE` | such subqueries use a domain, with a row number if volatile; outer columns are NULL outside their guard |
| `common_sub_expression_eliminate`, `eliminate_group_by_constant`, `single_distinct_aggregation_to_group_by` (read) | respect conditional operands and volatility, or evaluate nothing more often | none |
| the other logical rules: unions, `DISTINCT`, elimination of joins and filters, limits, projections | move no expression to further rows; projections merge only if a computed column is read once | none |
| physical `ProjectionPushdown` (read) | computes parts of a nested-loop join's condition outside their `CASE`, and a select list below its filter or limit | replaced by a rule that moves only columns |
| the other physical rules | run only in plans without stored tables; `FilterPushdown` tests volatility | none |
| operators | `AND` and `OR` retry on the selected rows after an error. Window arguments and an aggregate's sort keys precede `FILTER` | the binder wraps those in `CASE` |

| our rewrite | finding |
| --- | --- |
| join order, semi-join pushdown, group reduction, eager aggregation, distinct counts, global windows, fusion | all test volatility, and move only operations that cannot fail to rows that a join may drop |
| `x > ANY (subquery)` | moved a volatile `x` into the subquery. It now compares with the extremes |
| shared plans | copies of a volatile `WITH` query differed once their subqueries had been decorrelated under new names, so each drew its own values. The new random queries found it in 4 of 3,000 |

## Grouping sets

DataFusion returns one row for an aggregate without keys, so `GROUPING SETS ((), ())` is now a cross join with a row for each set.
PostgreSQL identifies a key by its select item, so two equal items get separate columns. The generator also found that `grouping()`
of a computed key failed with a single set. PostgreSQL 15 itself sorts and deduplicates such repeated keys as if they were equal, so
the tests use them only in unordered statements.

The tests are `volatile.slt`, `guards.slt`, `grouping_sets.slt` and `generator/evaluation_order.rs`. A random query has one right
answer, so it uses identities, such as: a sample of a query, `EXCEPT ALL` that query, is empty.

## The rewrites for large groupings

The general generator rarely builds the shapes that these rewrites match, and some needed more than 64 partitions. A quarter of the random
queries now come from a grammar of those shapes, `generator/rewrite_shapes.txt`, and a low `task_row_count` also lowers the merge fan-in.

| fault | found by |
| --- | --- |
| A window aggregate with `EXCLUDE` was split into ranges as if it had no frame | reading |
| `SELECT DISTINCT count(*) OVER ()` of no rows became an aggregate without keys, which has one row | reading |
| `RANGE '2 days' PRECEDING` over a `TIME` used the days, which PostgreSQL ignores | the grammar |
| The first groups of a left join were refused with `0A000` | both |

Two possible faults were closed without a reproduction: a rank limit could reach a second reader of its window, and the removal of a nested
aggregate could separate 0 from -0. Afterwards 5,799 queries of the grammar agreed with PostgreSQL, on 1 and 7 nodes.
