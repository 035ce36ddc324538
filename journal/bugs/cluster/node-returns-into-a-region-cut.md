# A node that returned into a region cut failed the queries of its region

**Found by.** The history checker (finding AI), and an independent, model-run test of histories.

**Symptom.** n1 was down during a write, and restarted after its region was cut off. Every query at n4 failed until the heal, also that of a new session.

**Cause.** The stable frontier passes a node that is down, and no older frontier was kept. No reachable replica of n1's partitions held it.

**Fix.** A node keeps the last frontier that each lagging node held. If a partition has reachable replicas and none holds the readable frontier, a query reads that
earlier one joined with its token, with notices. A lookup then also asks the dormant writers of a client without a token, whose stable writes the frontier may lack.
An independent, model-run test found that a mirror has forgotten those after two minutes. So such a client uses that frontier only if its writers themselves answer, and for 50 minutes.

**Cost.** A new session can see less than an earlier one did. That frontier stands still until the heal, and does not survive a restart.
A session that has read or depends on the missed write still fails: the write has no reachable copy.

**Test.** `test_new_session_reads_in_a_region_whose_node_died_before_the_region_cut`.

**Second fix.** A commit at n4 followed the missed write in an origin of n4, so its session failed too. A node now replaces its origins when it first needs an earlier frontier, and counts
all commits after that frontier as slow dependencies. That uses few further origins, because the stable frontier stands still in this state anyway. Cost: the new origins stay in the version vectors.

**Open, not tried.** An `UPDATE` by key reads the stable frontier, so its session depends on the missed write. At the earlier frontier it would miss a row of that write and do nothing, which is worse than the error.

**Test.** `test_session_reads_own_write_in_a_region_whose_node_has_missed_another`. Its case `update` is an expected failure.
