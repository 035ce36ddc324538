# After a restart beside an unstarted node, queries with `max_staleness` fail

**Found by.** An independent test of the changes to replication, membership and recovery (by a model).

**Symptom.** n0 restarted between `add-node` and the new node's start. Its `complete_until()` stayed at the restart, so queries with `rumordb.max_staleness` failed with `58R01`.

**Cause.** A node's disk counts as verified once every member has answered, also one that has never started.

**Open.** Omitting joining nodes from that check was considered and rejected. A joining node can be a mirror, so it may [run behind a network partition](new-node-behind-a-partition.md) with the only other copy of
writes that an old disk lacks. Starting the new node ends the failures.

**Test.** `test_max_staleness_fails_no_query_after_a_restart` (expected failure).

**Why the reader cannot decide.** A restarted n0 has the same disk, and gets the same messages, whether the new node has never run, or has mirrored later commits of n0 behind a network partition before n0's disk was
replaced by an older copy. In the second case the query is too stale, so it must fail in both. Only the writer can remove that case, by choosing no mirror that the other members have not heard from. That is
a new rule of the protocol, which would acknowledge with one copy beside a reachable new node, and was not tried. The same holds for [the clients of a silent node](new-node-behind-a-partition.md).
