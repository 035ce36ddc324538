# A cancelled window keeps its query thread

Found by an independent, model-run test of recent fixes.

**How it shows.** After `statement_timeout` has ended `stddev(value) OVER (ORDER BY day RANGE 30 PRECEDING)` on 300,000 floats, its thread keeps
computing. With two such queries on nodes with two threads, other queries time out. The build before commit 4b65237a has the bug too.

**Cause**, by reading. `FrameAccumulator::evaluate` (`sql/src/functions/window_aggregate.rs`) reads the whole frame for each row, and does not check
for cancellation. Neither does `Evaluator::evaluate_all` in `custom_frame.rs`.

**Fix.** Both check for a cancellation, and hand the other tasks of their thread to a new one, so that the cancellation can arrive.

**Cost.** One such handover for each 8 million rows that the frames read. That was not timed.

**Test,** in `limits/test_timeouts.py`: `test_statement_timeout_frees_the_query_threads`.
