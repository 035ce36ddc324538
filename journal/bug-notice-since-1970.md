# Open: a notice says "since 1970-01-01"

**Found by** an independent, model-run test of the operator's tools, as a lead.

**Symptom.** A node that has never taken a write restarts while another member does not answer, such as an added node that has not started. Its notice, that it cannot tell whether its
disk is current, names the year 1970. So does the notice about such an added node once it is being drained.

**Cause.** Both times derive from the last commit of the node, and there is none. The notice is true, but gives no bound.

**Rejected by reasoning.** The newest timestamp in the stored frontier can follow a fast clock, and so be later than a missing write. The fix left to try is to store
the node's own wall-clock time in each checkpoint, which changes the format of the commit log.

**Test.** `test_notice_of_a_restarted_node_has_a_time` in `test_added_nodes.py`.
