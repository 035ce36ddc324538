# The loader swapped the day and the month of the dates in a JSON array

**Found by:** an independent test of commit a042a5a4 (by a model), which introduced the bug. No release has it.

**Symptom.** With `--date-order dmy`, the JSON array `["03/04/2026"]` was stored as 2026-03-04, and a day above 12 failed with `22008`.

**Cause.** The loader rewrote each string element in the standard notation, joined the elements into an array literal, and parsed that with the date order still set. The rewrite of a date is not idempotent.

**Fix.** Each element is parsed once, by the code that parses a scalar. No intermediate array literal exists.

**A second bug.** The new test showed that a Parquet string such as `{"2026-04-03 10:00"}` for a `timestamptz[]` column was read in UTC instead of the session's time zone.
The conversion selected that zone only for the scalar type. It now does so for the array type too.

**Cost.** None.

**Tests.** `tools/test_load_notation_in_arrays.py` checks the date order, the decimal separator and the time zone with scalars, lists and array literals in all three formats, and the refusal of nested arrays of dates and numbers.
