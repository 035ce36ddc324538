# An upsert counts an invisible insert as readable

**Found by** an independent, model-run test of the repairs of upsert branches.

**How it showed.** A node committed an insert of 800,000 rows and then small ones. Another node was cut off when only the small ones were visible there.
Of its 30 upserts of those keys, the 13 that could not read lost their inserted values without a `skipped_insert`. An insert that waits for its client's write at a cut-off node has the same effect.

**Cause.** `View::list_readable_times` records `Frontier::find_last_timestamp`, the maximum over a node's origins. Those become visible independently, so
`ConflictRule::was_readable` also holds for an earlier, invisible commit of another origin. The repair of the false conflicts of old keys (a46b1bf4) introduced this.

**Fix.** Version 4 of the conflict rule stores the readable sequence of each origin of the late nodes, which is exact. Commits of version 3 replay as before.

**Cost.** A commit with such an upsert stores one entry for each origin instead of each node. That exceeded the size limit of `a_hundred_restarts_leave_small_messages_and_nothing_to_reconcile`,
so an upsert that sets or increments all its inserted values, and therefore can discard none, stores no entries. The [formats](erasure-after-earlier-read.md) have new versions.

**Test.** `test_upsert_without_a_read_conflicts_with_an_invisible_insert` in `writes/test_earlier_reads.py`.
