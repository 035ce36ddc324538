# Join strategies, join order and combiners

## Problem

Each join needs a choice of which rows move, and each aggregate a choice of whether to combine
first, without hints. All figures are measured on a 32-core x86-64 VM that other builds shared, so
bytes are exact and CPU seconds vary by about 20%.

## The cost of a movement

The cost is in bytes: what the busiest task receives and processes, plus the mean that a node sends.
Total bytes alone would gather small joins on the coordinator however large their output, and would
not see a hot key. A broadcast that may not fit in memory is penalized, because the hash join does
not spill.

`revenue_by_region_week` over 3e7 sales on 30 node processes, three runs each:

| `rumordb.join_strategy` | MB shipped | CPU seconds |
| --- | --: | --- |
| `shuffle`, without combiner and skew handling | 737 | 13.6 to 14.1 |
| `shuffle` | 263 | 8.7 to 10.0 |
| `broadcast` | 97 | 6.5 to 7.5 |
| `auto` (the fused dictionary lookup) | 32 | 0.5 to 0.6 |

So the fused scan takes the joins that it can first, and the general rewrites see what is left.

## Semi-join reduction

`hash-join.md` describes the design that replaced the second evaluation below.

**A Bloom filter** was the first design and was not built. Each of N tasks would emit a filter of
the full size, so merging them moves N times 2 bytes per key to a few nodes, against 8 bytes per key
for the keys themselves. It also needs two operators and a codec.

**Exact distinct keys (chosen)** are an ordinary broadcast semi join. They pay where the selective
input cannot be broadcast itself, because the join preserves it, or where it is wide. A stage has one
consumer, so the keys come from a second evaluation, which is allowed only for an input that gives
the same rows twice: no `LIMIT`, window, volatile function or floating-point sum.

A mistake: the cost model first reduced an input that would not have moved at all, because a probe
of keys looked cheaper than a probe of rows. TPC-H Q2 and Q21 got redundant stages. Only an input
that moves is reduced now.

The same reduction runs below an aggregate of which a join needs few groups, with the keys of the
smallest relation that bounds them. TPC-H Q17 at scale factor 1, in-process nodes:

| | MB shipped | CPU seconds |
| --- | --: | --- |
| all groups (12 nodes) | 7.9 | 1.2 to 1.5 |
| reduced by the filtered `part` (7 nodes) | 0.06 | 0.11 to 0.17 |

The two rows differ in node count and in versions of the fused scan as well.

## Join order

Dynamic programming over subsets of up to 11 relations minimizes cross products, then rows. It does
not consider where rows are, and derives no transitive equality. Selective semi joins first move to
the relation that they test. The gains of these two steps were not measured separately.

## Combiners

A combiner is planned where statistics say that it leaves at most 70% of the rows, or where the
groups are skewed. DataFusion's partial aggregate also stops combining after 100,000 rows without
reduction. That alone is not enough: with a 9% key among unique ones it stops, and the hot key's rows
go to one node. So a second, merging phase follows it in the same task.

3e7 sales, 30 node processes, MB shipped:

| query | `combiner = off` | `on` |
| --- | --: | --: |
| `GROUP BY store_id % 10` | 71.2 | 0.04 |
| `GROUP BY sale_id + 1`, a unique key (the plan has no combiner) | 144.2 | 143.9 |
| `top_items` with `join_strategy = shuffle` (aggregate below the join) | 403.3 | 40.3 |
| `unsold_items_by_category` with `shuffle` (distinct inner input) | 54.1 | 13.9 |

With `shuffle` the unique key gets the same plan under both settings, and took 2.9 to 4.2 CPU seconds
with `off` and 3.4 to 3.8 with `on`.

## Open

- `HAVING` and `LIKE` have fixed selectivities. TPC-H Q18 expects 386,000 rows where 57 remain, and
  shuffles `lineitem` needlessly. Replanning between stages would fix that.
- A large `NOT IN` over nullable columns is broadcast, and always hashes its outer input.
