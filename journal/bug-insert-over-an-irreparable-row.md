# An insert over an irreparable row hides its node's later writes

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** All replicas have lost the same page. An `INSERT` of a key in that page is acknowledged. Later writes of that node, in any table, then stay invisible to other sessions, with a notice that the node is reconciling. Their own sessions fail with `58R01`. In one run, a `DROP TABLE` at another node ended that within 90 s.

**Cause.** Every replica fails to apply the insert (`applying deltas failed`, with the checksum error of the page) and retries it. The commits of one origin apply to a partition in order, so its frontier stops.

**Status.** Open.

**Test.** `test_insert_over_an_irreparable_row_does_not_hide_writes_of_other_tables` in `test_conflict_and_repair_gaps.py`.
