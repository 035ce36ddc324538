# A scan without the key hid a lost update if another row had an equal value

**Found by:** an independent test of histories (by a model).

**Symptom.** `SELECT unit FROM stock JOIN orders ...` returned only row 2, and replaced the earlier query of the quantity in row 1, whose unit was equal.

**Cause.** If a result lacks the key, a row counts as returned once a result row has its values.

**Fix.** Such a scan [replaces only the queries of the columns](grouped-and-uncertain-scans.md) whose values it has returned unchanged.

**Open.** If the other row has the very value that the other client has written, the update is still unlisted. The client has then received that value, and the result is the same as if the join had returned row 1, which
`test_scan_replaces_only_the_reads_of_the_rows_that_satisfy_its_condition` requires to be no conflict. Treating every such scan as uncertain was rejected: after 32 of them the merged query would list each read-modify-write cycle
of a shared row. Telling the two apart needs the key as a hidden column of every result.

**Test.** `writes/test_scans_with_equal_values.py`, with an expected failure for the open case.
