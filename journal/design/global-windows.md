# Windows without PARTITION BY

## Problem

`rank() OVER (ORDER BY revenue)`, `ntile(5)` over all customers and `x / sum(x) OVER ()` have one window partition. The
planner gathered all their rows on the coordinator and sorted them there.

## Options

| option | cost |
| --- | --- |
| sort on every node, and merge into the window on the coordinator | all rows still pass through one thread, and so does everything above the window |
| a range exchange whose tasks pass their totals to each other | a second round of communication inside a stage, which retries would have to repeat consistently |
| a logical rewrite into existing operators | the input is evaluated three times: for a sample, a summary and the rows |

Only the third was built. It needs no new operator, so retries and memory limits apply unchanged. The sample gives the
bounds of 16 ranges for each storage partition, as literals in the plan; any bounds give the right answer. The summary has
one row for each range. Both read only the columns of the window, and both must be repeatable at the query's cut.

It applies from an estimated million rows. Its time against the gathered plan has not been measured.

## Neighboring rows

`lag`, `lead` and moving frames need single rows of the neighboring range.

| option | cost |
| --- | --- |
| copy the rows near each edge into the next range, from a second evaluation of the input | the two evaluations can order peers differently, which gives a row the wrong neighbor |
| run the functions a second time, with the rows near all edges as one further partition | a second shuffle and sort of all rows |

The second was built. It works for any function and for `ROWS`, `RANGE` and `GROUPS`. Bounds are dropped until a range spans
16 frames, so a frame that is wide against the data, such as 7 days of one month, leaves few ranges.

## Not covered

A running floating-point sum needs its order of additions. It, other unbounded frames, and the frames of
`custom_frame.rs` run on the coordinator. Rows with one value of the first sort key share a range.

The sample and the summary have since become readers of one evaluation: see [shipping-less.md](shipping-less.md).
