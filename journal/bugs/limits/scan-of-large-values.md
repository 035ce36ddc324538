# A scan of large values took a node past its memory limit

## Symptom

A model-run review of the journal inferred it, and a case written for that reproduced it. With 1,200 texts of 256 KiB, `SELECT sum(length(note))` took a node
of 256 MiB past 512 MiB, where a cgroup would end it.

## Cause

A fused scan decodes 4,096 rows at a time, whatever their size. A plain scan sized its batches by the mean value of the segment, which adjacent large values exceed.

## Fix

The lengths in a page, or in a dictionary, give the size of a batch before it is decoded.

- A plain scan divides a batch of over 8 MiB.
- The planner does not fuse a scan that reads a column whose mean value exceeds 4 KiB.
- A fused scan checks the free memory for a batch of over 20 MiB. If that check fails, its filters and aggregates read the batch in slices of about 4 MiB, and restore the state of its lookups after each.
- An aggregate whose input has texts and whose states have none is computed in two phases, so that the texts are not repartitioned among threads. That adds a partial phase to such plans.

Still open: adjacent large values in a column of mostly short ones give `53200` in another plan that repartitions them, as that of `max(length(note)) OVER (PARTITION BY id)` does.
The batches of a fused projection are not divided either. A scan also still decodes a dictionary of up to 32 MiB without a reservation.

## Cost

The pages of a column with values over 128 bytes are read twice, and decompressed once. That was not timed.

## Tests

`test_fused_scan_of_adjacent_large_values_stays_within_memory_limit`, `test_plain_scan_divides_a_batch_of_adjacent_large_values`, and
`test_aggregate_of_large_values_reads_all_of_them` and `test_slices_of_large_values_pass_filters_and_joins`. `test_distinct_aggregate_reads_adjacent_large_values` covers the two phases.
`test_window_reads_adjacent_large_values` is expected to fail.

An independent, model-run test of the fix found that values of 10 KiB now failed with `53200`, because the check allowed for four copies. It now allows for two
(`test_aggregate_reads_adjacent_values_of_10_kib`).
