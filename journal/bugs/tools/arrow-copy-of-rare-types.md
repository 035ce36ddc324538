# An Arrow `COPY` stored wrong values for two rare types, and refused a third

**Found by:** an independent test of the fixes to limits and access (by a model).

**Symptom.** A `decimal128(5, -2)` of 1200 was stored in a `float8` column as 12. A union was stored as NULL in `text`, and as a day number in `date`. A `list<null>` of 1,000 elements failed with `22P04`, which release 465115b8 stores.

**Cause.** `DecimalVector::from_array` took a negative scale for 0. The casts take an unknown Arrow type for text. The new bound on list elements assumed that each has at least one bit, but the type Null has no buffer.

**Fix.** `from_array` declines a negative scale, so the cast goes through text. The decoder refuses unions with `0A000`. NULLs without bytes are checked against the free memory instead of the length of the body.

**Tests.** `tools/test_arrow_conversions.py`.
