# A load took the file with a required column too late

**Found by:** an independent test of the fixes of loads (by a model). It came with the ordering of files that have different columns.

**Symptom.** `rumordb load names.csv prices.csv` failed with `23502` if the second file had more columns, and only the first had a `NOT NULL` one.

**Cause.** The files were ordered by their number of columns.

**Fix.** Whole rows come first, and otherwise the order of the arguments holds.

**Failed attempt.** The files with all required columns came next. A second independent test then broke a `CHECK` of existing rows that held in the order of the arguments.

A third test found that a file was still loaded with an earlier one that had the same columns, ahead of the files between them. Only adjacent files now form a group.

**Cost.** None.

**Tests.** `tools/test_load_file_order.py`, `tools/test_load_order_with_checks.py`.
