# A replica that reached none of its peers never caught up

**Found by.** An independent, model-run test of histories under faults.

**Symptom.** `wait_until_visible()` hung at a node that reached all others, and a node that had missed a `VACUUM` failed its queries.

**Cause.** Only a waiting read fetched commits through a third node.

**Fix.** A replica does so too, once it has had a backlog and no reachable peer for 4 s.

**Other attempts.** Without the delay, a heal sent 2.6 times the missing bytes in the simulator: the frontier arrives before membership
reports the peers as up.

**Cost.** Like those of reads, these pulls have no rate limit. Each partition has one in flight.

**Test.** `test_wait_until_visible_ends_at_a_node_that_reaches_all_others`,
`test_node_that_missed_a_vacuum_answers_queries_behind_a_partial_partition`.

**A second fix.** A model-run test of retention found that one write at a node behind a bridge stopped the readable frontier of the
majority, whose replicas reached each other but not that node. Any backlog of 4 s now searches proxies for the unreachable replicas and
writers. The test is `test_majority_publishes_writes_and_expiries_behind_a_partial_partition`.
