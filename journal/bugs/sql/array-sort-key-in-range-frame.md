# A copied window fails if the query reads an array

Found by an independent, model-run test of recent fixes.

**How it shows.** A copy of `row_number`, `lag` or `first_value` with `ORDER BY` and the default frame fails with `42601`, "RANGE window frames are
not supported for ORDER BY type List", if the query also reads an array of its input. A regression of commit 4b65237a.

**Cause**, by reading. `detach_frame` (`sql/src/tie_breaking.rs`) keeps the default `RANGE` frame. `break_ties` now runs before the analyzer, which
rejects the added array key in that frame.

**Fix.** `detach_frame` gives those calls, and each call whose frame is the whole partition, the equivalent `ROWS` frame.

**Test.** In `sql/test_window_functions.py`: `test_row_number_accepts_an_array_column` and `test_window_frames_accept_an_array_column`.
