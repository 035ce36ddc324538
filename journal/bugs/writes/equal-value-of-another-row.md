# A scan without the key hid a lost update if another row had an equal value

**Found by:** an independent test of histories (by a model).

**Symptom.** `SELECT unit FROM stock JOIN orders ...` returned only row 2, and replaced the earlier query of the quantity in row 1, whose unit was equal.

**Cause.** If a result lacks the key, a row counts as returned once a result row has its values.

**Fix.** Such a scan [replaces only the queries of the columns](grouped-and-uncertain-scans.md) whose values it has returned unchanged.

**Second fix.** The update was still unlisted if the other row had the very value that the other client had written. The result is then the same as if the join had returned row 1, so one of the two cases must be wrong.
A scan that is matched only by its values no longer replaces a query that has certainly returned the row, or a value of `RETURNING`. A condition that equates the whole key with constants stays exact, so `WHERE id = 1 LIMIT 1` is unaffected.

**Cost.** A false conflict if such a scan has indeed returned the row, once for each earlier query. Three forms in `test_scan_replaces_only_the_reads_of_the_rows_that_satisfy_its_condition` had required no conflict, and now require one.

**Open.** Such a scan still replaces an earlier one of its kind, and a merged query. Otherwise each client that polls a value by `LIMIT 1` would list false conflicts, and after 32 scans the merged query would list each read-modify-write cycle
of a shared row. Telling the two cases apart needs the key as a hidden column of every result.

**Test.** `writes/test_scans_with_equal_values.py`, with an expected failure for the open case.
