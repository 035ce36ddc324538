# An insert over an irreparable row hides its node's later writes

**Found by:** an independent, model-run test of recent fixes.

**Symptom.** All replicas have lost the same page. An `INSERT` of a key in that page is acknowledged. Later writes of that node, in any table, then stay invisible to other sessions, with a notice that the node is reconciling. Their own sessions fail with `58R01`. In one run, a `DROP TABLE` at another node ended that within 90 s.

**Cause.** Every replica fails to apply the insert (`applying deltas failed`, with the checksum error of the page) and retries it. The commits of one origin apply to a partition in order, so its frontier stops.

**Fix.** If the resolution of new operations meets a damaged page, they stay pending, and their commits apply. If the search for repeated keys meets one, all new
rows become pending. A read replays pending operations, so it fails with `XX001` only if it needs that page. Maintenance retries the resolution, skips the
damaged table, and still merges the others. The replay of the storage log at a start no longer fails on such a page either.

**Cost.** Until the table is repaired or dropped, the other keys of that batch and its later large commits stay pending too, which slows their reads. Maintenance pauses
for 5 s whenever it has nothing else to do. A query of other columns, or of `system.conflicts`, also fails if it replays that key.

**Tests.** `test_insert_over_an_irreparable_row_does_not_hide_writes_of_other_tables`, `test_writes_of_an_irreparable_row_fail_only_its_reads`.
