# A frame with an infinite offset is empty at an infinite key

Found by an independent, model-run test of clients, and reproduced against PostgreSQL 15.

**How it shows.** `sum(id) OVER (ORDER BY x DESC RANGE 'Infinity' PRECEDING)` is NULL where `x` is `-Infinity`. The offset `'NaN'` gives `XX000`.

**Cause.** The bound is the sum of opposite infinities, which is NaN.

**Fix.** Such frames use `custom_frame.rs`, where that bound includes all numbers, as in PostgreSQL. `'NaN'` is `22013`.

**Cost.** Such a window holds a whole partition.

**Test.** In `sql/test_window_functions.py`: `test_infinite_frame_offset_includes_an_infinite_key`.
