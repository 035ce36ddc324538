# A load took the file with a required column too late

**Found by:** an independent test of the fixes of loads (by a model). It came with the ordering of files that have different columns.

**Symptom.** `rumordb load names.csv prices.csv` failed with `23502` if the second file had more columns, and only the first had a `NOT NULL` one.

**Cause.** The files were ordered by their number of columns.

**Fix.** Whole rows come first, then the files with all required columns, and otherwise the order of the arguments holds.

**Cost.** None.

**Test.** `tools/test_load_file_order.py`.
