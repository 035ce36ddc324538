# A node that returned into a region cut failed the queries of its region

**Found by.** The history checker (finding AI), and an independent, model-run test of histories.

**Symptom.** n1 was down during a write, and restarted after its region was cut off. Every query at n4 failed until the heal, also that of a new session.

**Cause.** The stable frontier passes a node that is down, and no older frontier was kept. No reachable replica of n1's partitions held it.

**Fix.** A node keeps the last frontier that each lagging node held. If a partition has reachable replicas and none holds the readable frontier, a query reads that
earlier one joined with its token, with notices. A lookup then also asks the dormant writers of a client without a token, whose stable writes the frontier may lack.
An independent, model-run test found that a mirror has forgotten those after two minutes. So such a client uses that frontier only if its writers themselves answer, and for 50 minutes.

**Cost.** A new session can see less than an earlier one did. That frontier stands still until the heal, and does not survive a restart.
A session that has read or depends on the missed write still fails, and so does one that has written at n4: the write has no reachable copy.

**Test.** `test_new_session_reads_in_a_region_whose_node_died_before_the_region_cut`.

**Open.** `test_session_reads_own_write_in_a_region_whose_node_has_missed_another` has two expected failures. Neither fix was built:

| a new session depends on the missed write because | possible fix | why not |
| --- | --- | --- |
| its `UPDATE` reads the stable frontier | read the earlier one | it would miss a row of that write and do nothing, which is worse than the error |
| its commit follows that write in an origin of n4 | new origins, with the earlier frontier as the stable one | all commits of other nodes would be slow dependencies until the heal, and use up the origins |
