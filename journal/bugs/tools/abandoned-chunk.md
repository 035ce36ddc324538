# A chunk that the loader had given up committed after the load

**Found by:** an independent, model-run test of the operator's tools.

**Symptom.** A node was paused for over 120 s with a chunk in its socket. On resuming it undid later deletions and updates, which became
conflicts.

**Cause.** The end of the data implied the commit, and nothing revoked it.

**Fix.** The explicit `COMMIT` fixes the reported case. For a `COMMIT` that itself waits in the socket, the loader sets
`idle_in_transaction_session_timeout` to 100 s, and a node refuses a message that it reads after that deadline.

**Limit.** A pause between reading `COMMIT` and taking its timestamp still has the old effect, with conflicts.

**Tests.** `test_abandoned_chunk_is_not_committed_after_the_load`.
`test_commit_that_a_paused_node_reads_after_the_idle_timeout_has_no_effect` also passed before, when the timer happened to win the race with
the message.
