# Who turns SQL into a plan

## Problem

Every query must return PostgreSQL's answer or be refused. DataFusion's SQL planner has typing rules of its own.

## Options

The measure is a file of 166 probe queries over literals and `VALUES` lists, run on PostgreSQL 15.18 and in one
process on DataFusion 56.1. A probe differs if its text output, its result types or its SQLSTATE differ. The probes
were written to hit suspected differences, so the counts are not error rates.

| option | probes that differ | of them, a numerically or logically different value |
|---|--:|---|
| 1. DataFusion's planner with hooks: an `ExprPlanner` for checked operators and `avg`, a `TypePlanner`, an analyzer rule for casts, rewrites of the syntax tree (commit "Add PostgreSQL semantics on DataFusion") | 125 | not counted; examples below |
| 2. Our own binder, which emits DataFusion logical plans with every cast in place | 30 | last digits of floating-point `stddev`, `corr` and `cbrt`; `upper` of non-ASCII letters, which follows Unicode and not the C locale |

What option 1 got wrong, silently:

- `price = '1.504'` matched 1.50, because the literal was rounded to the column's scale.
- `RIGHT JOIN ... USING (k)` and `FULL JOIN ... USING (k)` returned NULL for `k` in unmatched rows.
- `(1, NULL) = (1, NULL)` was true. `percentile_cont` of NUMERIC values was truncated to their scale.
- `extract(year ...) / 4` was an integer division, and `100 * x / sum(x)` over integer literals was not.
- `to_char` returned its template. `coalesce(float8, numeric)` was a NUMERIC.

Each needed a separate patch, and every function that DataFusion registers stayed reachable with its own semantics.
The hooks also run before types are known, so `sum(bigint)` needed two function objects and a later swap.

## Choice

Option 2. It is about three times the code of option 1, but the default is now a refusal: only listed functions and
syntax are planned. Of the 30 remaining differences, 15 are refusals, and most others are trailing zeros: a NUMERIC
column has one scale for all its rows, and PostgreSQL's has one for each value.

## NUMERIC

Sums, differences and products are exact in a 38-digit `Decimal128` with PostgreSQL's scales, and an overflow is
SQLSTATE 22003. A quotient cannot have one fixed scale in 38 digits: with 20 fractional digits, `avg(x) * avg(y)`
overflows, and a ratio below 1e-4 has fewer than 16 significant digits. Quotients are therefore a `Decimal256` with 44
fractional digits, computed with big integers. That is slow for each row, but most quotients are computed after
aggregation. `avg` is planned as `sum / count`, so no operator needs to know it.

The scale was 36 at first, which left a quotient below 1e-21 with fewer than 16 digits. A scale for each expression would
make equal quotients of different types unequal, so the split moved to 32 digits before the point and 44 after it. The two
users of the wider integer part got their own paths: comparisons of wide values cast to 76 digits, and variances are one
function on big decimals. A rounded result with fewer than 16 digits is an error, unless an operand is itself that small:
`1 / 3.0 * 3 - 1` is a rounding error of 1e-44, and dividing it must not fail a query.

The quotient of two exact values first kept all 44 places, so `floor(1 / 3.0 * 3)` and `10 / 3.0 = 3.3333333333333333`
could differ from PostgreSQL. It is now rounded at PostgreSQL's digit, which follows from the first digits of the operands.

## Differences that were only documented

A documented difference is still a wrong answer. Each became PostgreSQL's result or a refusal.

| difference | rejected | chosen |
| --- | --- | --- |
| the scale of a NUMERIC in its text | a scale stored with each value: every key, hash and kernel would have to ignore it. A plain refusal: it hits `coalesce(sum(x), 0) \|\| ' EUR'` | the binder derives an expression for the scale, which only a conversion to text evaluates. It does not pass through a subquery's columns, where it would change `DISTINCT` and `UNION` |
| rounding into a NUMERIC without a scale | 20 stored places: a product with a `NUMERIC(4,2)` would leave the 128-bit path | 22003. `CREATE TABLE AS` gives a quotient 24 places, so that `avg` can be stored |
| `CASE` of a `CHAR(n)` and a text | a refusal: it hits `coalesce(code, 'total')` with `ROLLUP` | a type that holds its padding and is compared by a key, as intervals are |
| the first instead of the longest regular expression match | refusing alternations: `a?(ab)?` differs too, and so do groups | automata for the parts of the pattern divide the match. 1,500 random patterns on 12 texts each gave PostgreSQL's matches and groups |
| `ORDER BY` in a subquery or a view | keeping the sort operator, which an optimizer or an exchange may undo | its keys move to the aggregate, the window or the result that depends on them |

## Time zones

A plan computes in UTC. In another session zone, the binder converts each instant to a local time before a cast,
`extract` or `date_trunc`, so a plan in UTC is unchanged and no worker needs the session. Putting the zone into Arrow's
timestamp type was rejected: its kernels fail on the repeated and the skipped hour, where PostgreSQL picks an offset.

Views, defaults and constraints are stored as text, so `'2026-01-01'` would have meant another instant to each reader.
The definition is bound once with each such literal tagged, and those that were read as a `TIMESTAMPTZ` get their offset.

## Correlated subqueries

DataFusion rewrites a correlated subquery only if the correlation is a filter near its top, and under an aggregate only
for equalities. The binder keeps that path for those shapes, because it needs no second evaluation of the outer input.
Any other shape is joined to the distinct values of its outer columns. Of 111 generated queries with subqueries and
`LATERAL`, 110 equal PostgreSQL's answers; a correlated subquery in an outer join's condition was refused then.

One of them first returned an extra row of NULLs. DataFusion's `ExtractEquijoinPredicate` adds `a = b` to the keys of a
join in which NULL matches NULL. The session now runs that rule only on other joins.
