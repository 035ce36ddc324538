# Finding wrong answers

## Problem

Every query must return PostgreSQL's answer or be refused. The planner and the fused scan were tested against
single-process DataFusion, and the binder against hand-written probes. Neither can find a mistake that DataFusion's
optimizer makes in both plans, or one in a combination that nobody thought of.

## Design

The tests in `crates/rumordb/tests/end_to_end/conformance` start PostgreSQL 15 and a cluster of real processes, apply
the same writes to both, and compare result types, values and SQLSTATEs.

- **One right answer.** SQL leaves the order of evaluation open, so an error in a filter proves nothing. The generator
  tracks a bound on each number and uses at most one operation that can fail, in the outermost select list. Then the
  SQLSTATE must be equal too, and no difference needs an excuse.
- **Shrinking.** Each part of a query has its own random stream, and choice 0 is the simplest. A failing query is
  shrunk by zeroing one draw after another. That took about 25 lines, and made most failures one-line queries.
- **Small tables with large plans.** `segment_row_count` and `task_row_count` in `node.toml` give 5,000 rows many
  segments and multi-task stages. A round has 1, 2, 3, 4 or 7 nodes and four batches of queries. Each batch follows
  inserts, updates and deletes, and the last follows a pause in which compaction runs.
- **Scripts.** The sqllogictest files hold the probes and a regression query for each bug. PostgreSQL records their
  expected results.

```sh
RUMORDB_FIRST_SEED=100 RUMORDB_ROUND_COUNT=40 RUMORDB_QUERY_COUNT=2500 \
  cargo test --release -p rumordb --test end_to_end random_queries -- --nocapture
```

## Runs

Measured, on a shared machine with 32 cores; runs 6 and 9 and half of run 8 on machines with 8 cores each. The fixes for each run precede the next.

| run | queries | differences | of them, wrong rows or a missing error |
| --- | --: | --: | --: |
| 1 | 1,000 | 56 | 4 |
| 2 | 10,000 | 23 | 17 |
| 3 | 32,500 | 14 | 7 |
| 4 | 175,000 | 161 | 4 |
| 5 | 9,000 | 2 | 0 |
| 6 | 61,950 | 3 | 2, and 1 of PostgreSQL |
| 7 | 62,400 | 0 | 0 |
| 8 | 205,000 | 4 | 1 of PostgreSQL |
| 9 | 105,000 | 0 | 0 |
| 10 | 100,000 | 1 | 0 |
| 11 | 102,500 | 1 | 0 |
| 12 | 105,000 | 0 | 0 |
| 13 | 108,000 | 7 | 1 missing error, which is documented |

Run 13, of 7e36f50 on machines with 8 cores, found two errors in planning, which are fixed, and four documented refusals.

Run 4 added NaN, infinities and subqueries in `HAVING`. 33% of its results were empty. Of 15,974 sampled plans, 19% had a
fused scan, 5% a fused lookup, 41% a hash shuffle, 34% a broadcast, 20% a semi-join, 31% a combiner and 8% heavy
hitters. Most of its differences, 139, were errors of a subquery that refers to an interval key of `GROUP BY`, and 6 were
a panic of `date_trunc` on the untyped NULL with which the optimizer probes a predicate.

Run 5 added star queries and session time zones, and run 7 queries that are mostly derived tables. Of 9,479 sampled plans
of run 8, 22% had a fused scan, 6.8% a fused lookup, 44% a hash shuffle, 24% a broadcast, 21% a semi-join, 35% a combiner,
7.7% heavy hitters and 20% a window. Its three other differences were errors for valid queries.

Run 9 had the seeds 11000 to 11099 with 1,050 queries each, on commit 227b228. Its rarest operators were the fused lookup
(6.7% of 9,951 plans) and heavy hitters (7.6%).

Query `0x233e000007ce` of run 8 was fixed only after run 9: an `IN` whose subquery has a correlated subquery over a grand total.

Runs 10 and 11 had 2,500 queries for each seed. Each was one process on 12 shared cores, and took 15 to 16 minutes.

| | run 10 | run 11 |
| --- | --: | --: |
| commit | ec4546f | 37dc824 |
| seeds | 23000 to 23039 | 24000 to 24040 |
| queries skipped, because PostgreSQL gave no answer | 8 | 10 |
| empty results | 35% | 35% |
| sampled plans | 9,450 | 9,660 |
| with a fused scan | 22.1% | 21.6% |
| with a fused lookup | 6.9% | 6.6% |
| with a hash shuffle | 42.2% | 43.6% |
| with a broadcast | 23.7% | 24.0% |
| with a semi-join | 20.6% | 20.5% |
| with a combiner | 34.4% | 33.9% |
| with heavy hitters | 7.7% | 7.7% |
| with a window | 19.6% | 19.6% |

Each found one error for a valid query, so run 9 had not exhausted the generator: new seeds still find about one such
error in 100,000 queries.

- Query `0x59e7000003ce` of run 10 grouped by a primary key and an interval, and a subquery read that interval. The column
  was projected twice (42601). Its round passes with the fix.
- Query `0x5ddb00000758` of run 11 had a `concat` whose arguments all simplify to NULL or `''`. DataFusion removes them and
  rejects `concat()` (42883). `concat` and `concat_ws` are no longer simplified.

Run 12 had the seeds 25000 to 25041 on 12b1db2, and skipped 10 queries. Of 9,906 sampled plans, 22% had a fused scan, 6.3% a fused
lookup, 42% a hash shuffle, 23% a broadcast, 21% a semi-join, 34% a combiner, 7.3% heavy hitters and 19% a window.

At scale factor 1, the 22 TPC-H queries equal PostgreSQL's results and the published answers on 1, 7 and 12 nodes
(`RUMORDB_TPCH_SCALE=1 cargo test --release -p rumordb --test end_to_end conformance::tpch`). The first version of that test
required the published cents, and failed: query 9 has 42698382.85 where both servers round to .86. It now allows a
relative error of 1e-7 against the published numbers, and still none against PostgreSQL's sums.

On ec4546f that test failed before the cluster's first query. A transaction had meanwhile been limited to an eighth of a node's
memory, and one `COPY` of `lineitem` exceeds that on nodes of 1 GiB (54000). CI uses scale factor 0.02 and did not show it.
The test now loads a million rows in each statement, with the same memory, and passes on 1, 7 and 12 nodes on 37dc824.

## The reference can be wrong

Query `0x1370000036d` of run 4 was filed as our bug with NaN and the two zeros, because it grouped by such a column. Our
plan was right. PostgreSQL 15.18 turns the correlated condition into a *run condition* of the window, below a
`Materialize` that it does not rescan for the next outer row:

```sql
SELECT count(*) FILTER (WHERE EXISTS (
  SELECT FROM (SELECT k, count(*) OVER () AS n FROM b GROUP BY k) g JOIN b USING (k) WHERE g.n = a.x)) FROM a
```

A query of this form gave 0, and 10 with `OFFSET 0` in `g`, which cannot change a result. PostgreSQL now gets that
`OFFSET 0` after each subquery with a window; the cluster gets the query without it. The search for the supposed bug found
a real one, the signed NaN below.

Query `0x7dc0000073d` showed a second one: PostgreSQL drops a sort key that is a constant, although grouping sets make it
NULL in some rows. It now gets such a query as a subquery with `OFFSET 0` below the `ORDER BY`.

Query `0x1f7000000172` is of the same family, and has no workaround: below `EXCEPT ALL`, PostgreSQL returns a key that it has
folded to a constant also in the grand total, where it must be NULL. A long run can therefore still report such a query.

## Wrong answers

| query | cause | fix |
| --- | --- | --- |
| `SELECT DISTINCT` or `ORDER BY` of `count`, `min` or `max` over a frame | DataFusion infers that the results of a monotonic aggregate are sorted, which is false for moving frames and NULL | window aggregates declare no monotonicity |
| a correlated subquery over a join, with `x.v` and `y.v` in its condition | DataFusion drops the qualifiers of the columns that it pulls up, so both read `x.v` | the binder renames them first |
| `HAVING (SELECT ...) > 5` without keys or with `ROLLUP`; a filter on a constant column | DataFusion pushes a condition without columns below the aggregation, which still returns its total | the rule skips that shape |
| `-0` in `ORDER BY`, `count(DISTINCT)`, window partitions and `INTERSECT ALL`; a negated NaN | Arrow orders floats by their bits | a normalized key |
| a float `sum` or `stddev` over a moving frame | rows were removed by subtraction: `1e20 + 1 - 1e20` is 0 | each frame is computed from its rows |
| `RANGE 2 PRECEDING` near the limit of an integer | on overflow, the frame extended over the NULL keys | a wider key |
| `sum(a.x * b.y)` of integers over a join | eager aggregation factored the product, and hid its overflow | only NUMERIC terms are factored |
| `upper`, `lower`, `initcap` and `ILIKE` beyond ASCII | Unicode's cases, not the C locale's | own functions |
| `HAVING a = ALL (...)` with `ROLLUP (a)`, if `a` is `NOT NULL` (found by a probe) | the subquery took the key as never NULL | outer references are nullable |
| `CASE` of a `CHAR` and NULL | the result was `TEXT` | NULL takes the type |
| `sum` of both infinities compared, joined or grouped; a loaded NaN with a sign | the processor's NaN has a sign, and Arrow compares bits | one NaN on input and after each aggregate |
| `t::timestamp, t::timestamptz` of one text | the casts differed only in a typed NULL, and DataFusion's equality ignores its zone | the zone is an argument |
| a quotient below 1e-21 | 36 decimal places | 44, and 22003 below 16 digits |
| `sum` of intervals beyond 292 years | it wrapped | a checked sum |
| `substring('ab' FROM '(x)?(b)')` | Arrow drops unmatched groups | own function |
| `lag(x, NULL)`, `regr_r2` of a horizontal line, `width_bucket(0.57, 0, 1, 100)`, `INTERVAL '1.05 year'`, summer time after 2099 | other rules in the libraries | own rules |
| `GROUP BY t.k, u.x ORDER BY t.k, u.x`, if `t` is itself grouped by `k` | DataFusion concluded that `k` determines `x`, and dropped that sort key | such dependencies are removed before each rule that reads them |
| a correlated subquery over `ORDER BY random() LIMIT 20` (0 rows of 20) | the rewrite evaluated the outer input twice | see `shared_plans.rs`: it runs once |
| `ROLLUP (c::text, c)` of a `CHAR` | the cast had no effect, so the keys were one | the cast stays |
| an aggregate in `FILTER` | accepted | 42803 |

Review and probes found these: `.` in a regular expression did not match a newline, and `\b` was a word boundary; `$1`,
`\&` and `\\` in the replacement of `regexp_replace`; `round(x, NULL)`; `chr(0)`; `octet_length` of a `CHAR`; a `CHAR`
compared with a `VARCHAR` that ends in a space; and a literal with 17 fractional digits, which was rounded in a `NUMERIC`
column without a scale and is now 22003.

A later set of 365 statements, in the styles of BI tools and as edge cases, found these after 100,000 random queries had
found nothing:

| query | cause |
| --- | --- |
| `7 / nullif(count(*), 0.0)` was an integer division | `nullif` kept the type of its first argument |
| `string_agg(DISTINCT x)` and `array_agg(DISTINCT x)` were not sorted | PostgreSQL removes duplicates by sorting, and queries rely on it |
| `ORDER BY (1)` did not sort | the parentheses made it a constant |
| `CASE floor(random() * 2) WHEN ...` and `nullif` of a volatile value | the operand was evaluated for each comparison |
| a subquery over `t AS a` that refers to an outer `t` was taken as uncorrelated | the scan below the alias defined `t`. The generator gives every table an alias |
| `INTERVAL '2' days` was two days; `a ~ b \|\| c` matched the concatenation; `a>=-1` was refused | the grammar of `sqlparser` |
| `to_char` of a quotient rounded twice; arrays with NULL elements sorted first | a parameter with 16 places; Arrow's order |

Neither the generator nor the scripts send parameters, so both missed that a `TEXT` parameter `'a '` matched a `CHAR(3)`
column, also in `DELETE`. Every string was bound as an untyped literal. Keeping only the declared type is not enough:
PostgreSQL also infers `TEXT` in `$1::text IS NULL OR k = $1`. `parameters.rs` now compares 2,592 combinations of column
type, parameter type, value and statement with PostgreSQL. PostgreSQL analyzes the clauses in another order than the binder, so an
undeclared parameter that is a `CHAR` in one clause and another string in another is refused.

## Errors and refusals of valid queries

| query | fix |
| --- | --- |
| `date_trunc` outside the years 1677 to 2262 | own vectorized function |
| a correlated subquery inside `nullif` or `BETWEEN` (duplicate field) | equal subqueries share one join |
| `IN (query)` with a grand total inside; a subquery in a correlated condition; a nested subquery beside one | the binder decorrelates them, or keeps the correlation on top |
| any subquery but an uncorrelated scalar one in an outer join's condition | a join through the distinct values that match |
| `IN ((SELECT ...), 1)`, `CUBE ((x)::text)`, `GROUPING SETS (a, b)` | tokens are inserted for the parser |
| intervals in `greatest`, window `min`, `mode` and grouping sets | a key that keeps their order |
| `bool_or` over a moving frame | as for float sums |
| `HAVING count(*) >= ALL (query)` (found by review) | comparisons with the minimum and the maximum |
| two `string_agg` with different orders | `array_agg`, which sorts its own input |
| a window whose input is ordered by a unique first key | the sort was dropped but the window still required it; sort in the other direction |
| `min(...) FILTER` above `count(*)` of an empty input (internal error) | the rule `aggregate_statistics` is off |
| `a.k = b.k AND a.k + 1 > 0`, if `b.k + 1` overflows | DataFusion copied the condition to `b.k`; such a key is hidden from that rule |
| a `RANGE` offset beyond the precision of its key (22P02) | the binder types the frame |
| a correlated `ALL` above `ROLLUP` (42703) | no operator lists the internal grouping column |
| `IN (query)` with a grand total inside a second `IN` | the binder decorrelates it |
| a window over a window over one row, without stored tables | the sort is restored, with the unproven key first |
| a shared window over a correlated subquery (42703) | its columns are not pruned before decorrelation |
| a comparison of NUMERIC values whose common type exceeds 38 digits | compared in 76 digits |

## What was learned

The wrong guess was that the distributed planner and the fused scan, as the newest code, would have most bugs. Of the bugs
whose cause is known, they had two. Most were in DataFusion's optimizer and functions, which the earlier tests had used as their reference.

Random queries and written probes find different bugs. The generator combines few functions in many plans. About 250
written queries (reports, the style of BI tools, and edge cases of single functions) and 893 calls generated from
`pg_proc`, `pg_operator` and all pairs of types found the wrong values in single functions, and no bug in a plan.

The generator avoids what [docs/sql.md](../../docs/sql.md) lists as differences: it casts a NUMERIC to a
declared scale before it casts it to text, types its `CHAR` literals, and keeps numbers within 38 digits.
