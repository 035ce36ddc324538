# One accepted `timestamptz[]` made its column unreadable and its backups unrestorable

**Found by:** an independent test of the operator's tools (by a model).

**Symptom.** `'{0001-01-01}'` was accepted east of Greenwich. Each read of it, and each restore, then failed with `0A000`.

**Cause.** An array is stored as its text in UTC, where that instant is in 1 BC. The parser refused `BC`.

**Fix.** The parser reads the form of `BC` that the output has. Refusing the value was the smaller change, but would have left the stored arrays and the existing backups unreadable. `build_array_value` and the loader parse the text of each time again, and refuse one that does not return, such as an instant after the year 262142, which was stored as `infinity`.

The generator then found that a binary `COPY` could not read the years outside 1 to 9999 that it writes. It now has the range of the text form.

**Cost.** The elements of an array of times are parsed twice when it is written.

**Tests.** `test_accepted_array_of_timestamps_is_readable`, `test_backup_of_an_array_with_the_first_day_restores`, `test_extreme_values.py`.
