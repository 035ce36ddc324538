# A node that was catching up used an old catalog

**Found by.** Two independent tests, of membership and of access control (by models).

**Symptom.** After a restart or a heal, a connected node reported ready while it pulled a backlog. It accepted old passwords and revoked inserts, and wrote into truncated tables, also after `rumordb.wait_until_visible()` had returned.

**Cause.** DDL reached the catalog with the rows of its origin. Only reads fetched it ahead. The wait for visibility gave up on a lagging replica after 2 s, and ignored recovering nodes.

**Fix.** A node whose replicas lag fetches the catalog entries of the frontier from its peers once a second. Logins and writes wait up to 350 ms for the first request of each backlog, and `/ready` for the first answer of each boot.
A lagging, recovering or returning node confirms visibility only once it has that DDL.

**Rejected.** A fetch before each statement would stall all inserts behind a saturated link. A `/ready` that waits for the whole backlog would take a node that answers correctly out of service for minutes.

**Cost.** Two small requests a second for each lagging node. `rumordb.wait_until_visible()` can take a second longer beside one. A write that follows such DDL depends on it, so its session reads only once the backlog before that DDL has arrived.

**Test.** `test_insert_after_a_truncate_applies_at_a_node_that_catches_up`, `test_revocation_applies_at_a_node_that_catches_up`, `test_restarted_node_refuses_the_old_password`.
