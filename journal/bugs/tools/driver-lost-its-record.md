# The load driver exited without its record when a node died

In an independent run (by a model) on 30 machines, `rumordb-bench drive` ended with "connection closed" after a kill, so the answers of five
faults stayed unchecked. In an earlier run on 300, one driver never ended after a heal.

**Causes.** Price updates and returns had no failover, and any failed write ended the program. Nothing limited the time after the
run: each request had 30 attempts, and each staleness probe could hold its observer for a minute while thousands queued behind it.
That is the probable cause of the second symptom, and was only read. An abandoned connection also stayed open until its query had ended.

**Fix.** All clients fail over until one deadline, which is twice the query timeout after the run. The record lists each write with an
unknown outcome, and an answer that differs is undecidable only if its cut may have one. Failed writes fail the driver after it has
saved the record. An abandoned connection is closed.

**Cost.** The record has version 3, so `verify` reads no records of earlier drivers.

**Tests.** `tests/system/tools/test_load_driver.py`.
