# A notice said "since 1970-01-01"

**Found by** an independent, model-run test of the operator's tools, as a lead.

**Symptom.** A node that has never taken a write restarts while another member does not answer, such as an added node that has not started. Its notice, that it cannot tell whether its
disk is current, names the year 1970. So does the notice about such an added node once it is being drained.

**Cause.** Both times derive from the last commit of the node, and there is none. The notice is true, but gives no bound.

**Fix.** The first commit of a node follows all commits of its stable frontier. So without an own commit, the notice about its disk takes the oldest timestamp among the entries of that stored frontier.
The newest one was rejected, because it is more likely to follow a fast clock. No cost.

**Still open, not tried.** The notice about another node that has no readable commit names 1970 if that node has not reported since the reader's node started. The commits of other nodes are
no bound for it. A stored wall-clock time would be one, and would change the format of the commit log.

**Test.** `test_notice_of_a_restarted_node_has_a_time` in `consistency/test_notices.py`. `test_notice_about_an_idle_node_has_a_time_after_a_restart` is an expected failure.
