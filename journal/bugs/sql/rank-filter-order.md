# A top-N query above another window returned wrong rows

## Symptom

Found by an independent, model-run comparison of query results with PostgreSQL 15. `DISTINCT ON (k)` or `row_number() <= n` over
an input that was already sorted by `k` put the NULL group first. A `LIMIT` then kept the wrong groups, and later windows had
wrong values.

## Cause

`RankFilterExec` declared the properties of its input, but emitted its rows in the order of its own sort. The sorts above it took
their input as sorted.

## Fix

The filter emits the kept rows in input order. The other operators were compared with what they declare: the aggregate and the
join replace DataFusion's only if that declares no order, the window keeps its input's order, and the scans declare none.

## Cost

One sort of the indices of the kept rows.

## Tests

`test_rank_filter_keeps_order_of_null_partition`, `test_window_above_rank_filter_reads_null_partition_last`, and a shape of the
random queries.
