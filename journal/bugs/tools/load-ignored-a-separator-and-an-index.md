# The loader ignored a decimal separator in JSON strings, and the range index of pandas

**Found by:** an independent test of the operator's tools (by a model).

**Symptoms.** With `--decimal-separator comma`, the JSON string `"1.234"` was stored as 1.234 instead of 1234. A named `RangeIndex` was dropped, so its column got the default.

**Causes.** The option was cleared for all JSON values, although only numbers have a fixed notation. pandas stores an equally spaced index only in the file's metadata.

**Fix.** The option applies to strings, also in arrays. A file whose range index names a column that no field supplies is refused.

**Cost.** Such a file must be written with `index=True`, or its index must be ignored explicitly.

**Tests.** `tools/test_load_ignored_metadata.py`.
