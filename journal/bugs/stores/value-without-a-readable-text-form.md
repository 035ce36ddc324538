# A store acknowledged a date that it could not read or forward

## Found by

An independent test of stores (by a model).

## Symptom

A row with `date '0001-01-01' - 1` was missing from the next local query, and the gateway rejected it.

## Cause

The outbox holds values as text, and the parser refuses the suffix `BC`.

## Fix

The store parses the text of each value before it acknowledges the commit, so any such value of any type fails at the till.

## Cost

One more conversion of each value at the store.

## Tests

`test_acknowledged_date_before_year_one_is_stored`.
