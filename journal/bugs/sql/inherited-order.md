# `DISTINCT ON` and `RANGE` frames lost the order of a subquery

## Symptom

Found by an independent, model-run comparison of query results with PostgreSQL 15. They returned an arbitrary row of each group
instead of the first.

## Cause

The binder dropped the subquery's sort keys if the query had an `ORDER BY`, and gave them only to `ROWS` frames.

## Fix

`DISTINCT ON` appends them to its own keys. A `RANGE` frame without sort keys is bound as the whole partition in `ROWS`.

## Cost

None.

## Tests

`test_distinct_on_reads_order_of_subquery`, `test_window_frame_reads_order_of_subquery`.
