# The mode of many distinct texts runs out of memory

Found by a model-run comparison with PostgreSQL 15.

**How it shows.** `mode()` of 300,000 distinct texts of 960 bytes fails with `53200` on a node of 256 MiB.

**Cause.** The plan holds the list of all distinct values of a group.

**Fix.** `count_modes` (`query/src/rewrite/percentiles.rs`) ranks the counted values with a window, which can spill, and keeps only the first in the list.
That applies from 50,000 estimated rows on, unless a percentile or a mode of the other direction reads the same texts.

**Cost.** One sort of the distinct values.

**Test.** `test_mode_of_many_distinct_texts_spills` in `sql/test_aggregates.py`, and `test_mode_of_texts_in_a_large_table` in `sql/test_aggregates.py`.

**Under load.** The first test failed in 11 of 300 runs on an overloaded machine. The check of `repeat` in `result_size.rs` counts the pending allocations of other threads, which end within milliseconds.
`wait_for_allocation` now waits up to 1 s for them, so a true `53200` can come that much later. Before, 3 of 194 runs failed, and then none of 189 beside them. With its final condition, none of 146 failed.

**Under load, again.** It failed in 1 of 48 later runs, with 14,776 KiB free for an expression of 15,424 KiB. The guess was that operators spill too late, so their headroom was
raised by the expression's size. With that, 1 of 136 runs failed with nearly the same figures. On a node of 192 MiB it failed in 8 of 10 runs, which made the causes measurable:

| change, each on top of the previous | failures at 192 MiB | peak MiB at 192 | peak MiB at 256 |
| --- | --- | --- | --- |
| none | 8 of 10 | 129 to 140 | 160 to 183 |
| Every operator that can spill leaves the headroom, as only groupings and exchanges did. That is why more headroom had not helped. Stored outputs spill on demand. | 1 of 6 | 122 to 135 | 154 to 172 |
| The rank filter compacts by bytes, not by rows. | 3 of 10 | 123 to 136 | |
| A task that fails starts once more, with each such operator at its minimum. | 4 of 48 | 120 to 144 | 147 to 176 |
| A repartition collects its batches by bytes. | 0 of 25 | 96 to 106 | 135 to 153 |

The expression fails from about 129 MiB on at the lower limit, and from 185 at the higher. So the main cause was the last: DataFusion's repartition collected 8,192 rows, here 7.8 MB,
for each thread, and several such batches existed without a reservation. I had blamed the rank filter.

Spilling stored outputs fixed another failure: a sort of ten million rows on four nodes of 192 MiB, beside the finished exchange that held 3/8 of the query memory.
The restart at first made a window hand a partition to DataFusion's operator, which holds all rows too and checks less. Such a window no longer counts as able to spill.
