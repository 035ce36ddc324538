# `CREATE TABLE AS` rounded later rows, or refused its own

## Symptom

Found by an independent, model-run test of dbt. The column for `-amount` kept the scale of `amount`, and rounded the rows of later
runs. `avg(amount) / 7` and roots failed with 22003.

## Cause

Signs, `abs`, and `CASE` or `UNION` with NULL kept the declared type of their operand. An inexact result has 44 decimal places,
and its column 24 that never round.

## Fix

Those expressions have no declared scale or length. An inexact result is rounded to 24 places if that keeps 16 significant digits.
A smaller one still fails, and so does one in a plain `NUMERIC` column, whose 16 places would lose digits that PostgreSQL stores.

## Cost

None.

## Tests

`test_computed_column_of_create_table_as_does_not_round_later_rows`, `test_create_table_as_stores_the_result_of_its_query`.
