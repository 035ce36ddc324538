# After a restart beside an unstarted node, queries with `max_staleness` fail

**Found by.** An independent test of the changes to replication, membership and recovery (by a model).

**Symptom.** n0 restarted between `add-node` and the new node's start. Its `complete_until()` stayed at the restart, so queries with `rumordb.max_staleness` failed with `58R01`.

**Cause.** A node's disk counts as verified once every member has answered, also one that has never started.

**Open.** Omitting joining nodes from that check was considered and rejected. A joining node can be a mirror, so it may [run behind a network partition](new-node-behind-a-partition.md) with the only other copy of
writes that an old disk lacks. Starting the new node ends the failures.

**Test.** `test_max_staleness_fails_no_query_after_a_restart` (expected failure).
