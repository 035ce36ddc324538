# A frame of intervals that ends before it starts had negative counts

## Symptom

Found by an independent, model-run test of recent fixes. `count(*)` over `RANGE BETWEEN '1 month' PRECEDING AND '35 days' PRECEDING` was
negative, and with `FOLLOWING` the query panicked.

## Cause

DataFusion orders intervals by their fields, and subtracts the rows that leave a frame without checking that they had entered it.

## Fix

A frame that can be inverted for some key is computed as those with `EXCLUDE` are. A month counts as 28 days in that test.

## Cost

Without `PARTITION BY`, such a window runs on one node.

## Tests

`boundary_cases.slt`.
