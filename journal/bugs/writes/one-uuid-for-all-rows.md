# An update of several keys stored one UUID in all rows

## Found by

An independent, model-run test of clients.

## Symptom

`UPDATE gift_cards SET code = gen_random_uuid() WHERE id IN (1, 2, 3)` gave three equal codes. So did `SET code = DEFAULT`.

## Cause

The planner matched the call as an operand before it tested for volatility, and operands are evaluated once for each statement.

## Fix

The test comes first, so a query computes the value for each row.

## Cost

The planning of that query.

## Tests

`test_update_by_key_evaluates_gen_random_uuid_for_each_row`.
