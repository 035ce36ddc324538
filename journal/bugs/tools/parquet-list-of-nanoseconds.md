# The loader refused a Parquet list of timestamps in nanoseconds

**Found by:** an independent test of connectors (by a model).

**Symptom.** `rumordb load` failed with `42804`, also for whole seconds.

**Cause.** The library's decoder can overflow an `INT96` timestamp in a list, and the loader recognized that by its Arrow type, which 64-bit nanoseconds have too.

**Fix.** It refuses the list by its physical type.

**Cost.** None.

**Tests.** `test_parquet_list_of_whole_seconds_is_loaded` and `test_parquet_list_of_inexact_timestamps_is_refused` in `sql/test_array_columns.py`.
