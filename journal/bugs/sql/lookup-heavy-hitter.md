# A heavy hitter in the smaller table stalled a join

## Symptom

Found by an independent, model-run test of distributed joins. With 200,000 of 300,000 rows under one key, the default plan took
over 60 s instead of 0.1 s, and kept its threads after a timeout.

## Cause

A fused scan makes one pass over a vector for each match of a key. The planner tested only the mean number of matches, and the
passes neither yielded nor checked for cancellation.

## Fix

The lookup is refused if one key has over 1,024 rows: by the heavy hitters of the statistics, or by a count for the rows of a
subquery. The passes yield and check for cancellation.

## Cost

Such a join is a plain join, also if the larger table lacks the key.

Revenue by region and week over 8,000,000 sales and 100,000 items took 12.17, 11.61 and 11.74 ms at 629d09a, and 12.24, 11.79 and
11.77 ms with the fix. These are measured medians of 200 alternating runs, on 3 local nodes of 2 threads on a shared machine with 32 cores.

## Tests

`test_join_with_heavy_hitter_in_smaller_table_ends_in_seconds`, `test_statement_timeout_frees_threads_of_join_with_heavy_hitter`.
