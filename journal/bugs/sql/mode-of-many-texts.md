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

**Still open.** It failed in 1 of 48 later runs on an overloaded machine, with 14,776 KiB free for an expression of 15,424 KiB. The guess was that operators spill too late, so their headroom was
raised by the expression's size. With that, 1 of 136 runs failed with nearly the same figures, and the change was dropped.
