# QUALIFY, max_by and other warehouse SQL

## Problem

Of 65 statements that retail analysts write, 43 gave PostgreSQL's rows. Users of other warehouses also expect `QUALIFY`, `median`, `max_by` and `approx_count_distinct`.

## Decisions

All are expressions over operators that already run distributed, so no planner rule knows them.

| feature | chosen | rejected |
| --- | --- | --- |
| `max_by` | `max` of the key and the value in Arrow's row format | `first_value ... ORDER BY` breaks ties by the order of the rows, so two copies of a subquery could disagree. A sorted `array_agg` holds the whole group |
| `approx_count_distinct` | DataFusion's HyperLogLog, on a hash of the comparison key | its own hash of the value tells `1 month` from `30 days`, and 0 from -0 |
| `median` | `percentile_cont(0.5)` | DataFusion's `median` of integers is an integer |
| `REPEATABLE` | a hash of the primary key and the seed | a seeded generator depends on the order of the scan |
| ranges, bit strings, whole rows | only the uses that expand to comparisons and integers | real types need storage, casts and wire formats |
| privileges of any role | parse the access control list of the object in the query | a catalog row for each role and table would make every catalog query slower with 1,400 store roles |

`approx_count_distinct` first returned NULL in a correlated subquery without rows, because decorrelation knows only that `count` is 0 there. It is now inside a `coalesce`.

`to_number` reads its input in PostgreSQL's lenient way. On 2,500 random pairs of a text and a template, it gave PostgreSQL 15's value or SQLSTATE wherever it accepts the template.

## Result

51 of the 65 statements give PostgreSQL's rows. The others need JSON (5), `CREATE FUNCTION` (2), and one each of array columns, text search, `money`, ICU collations, materialized views,
`MERGE`, and a plain `NUMERIC` column with over 16 decimal places.
