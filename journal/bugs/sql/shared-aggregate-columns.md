# A shared aggregate returned the sum of another column

## Symptom

Found by an independent, model-run comparison of query results with PostgreSQL 15. Of two aggregates over a histogram (counts of
counts), `sum(n)` returned `sum(count)`.

## Cause

Value numbering gave an aggregate call a number from its expression alone, so `count(*)` had one number at both levels. Each
projection wraps a number in a new one, and at the right depth the two columns met.

## Fix

The number of a call includes that of its input relation. The other user of the numbering, `shared_groups.rs`, only decides with
it whether a subquery becomes a cross join, which is valid either way.

## Cost

None.

## Tests

`test_shared_aggregate_keeps_columns_apart`, and a shape of the random queries.
