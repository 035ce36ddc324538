# The mode of many distinct texts runs out of memory

Found by a model-run comparison with PostgreSQL 15.

**How it shows.** `mode()` of 300,000 distinct texts of 960 bytes fails with `53200` on a node of 256 MiB.

**Cause.** The plan holds the list of all distinct values of a group.

**Fix.** `count_modes` (`query/src/rewrite/percentiles.rs`) ranks the counted values with a window, which can spill, and keeps only the first in the list.
That applies from 50,000 estimated rows on, unless a percentile or a mode of the other direction reads the same texts.

**Cost.** One sort of the distinct values.

**Test.** `test_mode_of_many_distinct_texts_spills` in `test_query_results.py`, and `test_mode_of_texts_in_a_large_table` in `test_subquery_results.py`.

**Still open.** On an overloaded machine the first test failed in 11 of 300 runs, and in none of 40 otherwise. The check of `repeat` in `result_size.rs` then finds too little free
memory in the process, while the query spills. What holds that memory was not traced. Its case `first_attempt` is an expected failure, and `retries` checks the answer.
