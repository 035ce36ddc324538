# A scalar subquery had the scale of another row

## Symptom

Found by an independent, model-run test of recent fixes. `SELECT (SELECT amount / 3 FROM t LIMIT 1)::text` sometimes had the digits of one row and the scale of another. No release had the bug.

## Cause

A second subquery returns the scale. With `LIMIT` or `random()`, it could select another row than the first.

## Fix

The binder uses no second subquery for a plan with a volatile function, `LIMIT`, `OFFSET`, `DISTINCT ON`, a window function or an order-dependent aggregate.

## Cost

The scale of such a subquery is unknown, even if its `ORDER BY` is unique. Its text is `0A000`, and its quotient can differ from PostgreSQL's after 16 digits.

## Tests

`test_text_of_a_scalar_subquery_is_the_value_of_one_of_its_rows` and `test_text_of_a_scalar_subquery_needs_a_deterministic_plan`.
