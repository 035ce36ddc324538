# A node without TCP counted as healthy

**Found by.** An independent, model-run test of layout changes and lost disks, and one of histories under faults.

**Symptom.** A firewall dropped TCP and passed UDP. All nodes stayed `up`, answers lacked a region's writes without a notice, and key
lookups hung.

**Cause.** Only UDP decided whether a node was down, and the other reasons for a notice arrived over TCP.

**Fix.** A node that gets nothing back from a peer opens test connections to it, and marks it down after about 5 s if none opens. Nodes that
do not use that link rely on report rounds in the gossip: a node that misses them for 5 s is named in the notices.

**Other attempts.** Rounds every 3 s without a pause broke three budgets for idle traffic in the simulator. They now pause while the
frontier stands still and all nodes answer, and every second idle exchange goes to the next node in id order.

**Cost.** At most 32 test connections a second for each node, one bitmap in each gossip message, and peer protocol 4.

**Test.** `test_answer_has_a_notice_while_tcp_to_a_node_is_dropped`, and the two firewall cases of `cluster/test_partitions.py`.
