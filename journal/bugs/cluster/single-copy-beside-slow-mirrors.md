# A connected node acknowledged with one copy

**Found by.** A model's review of the limits in the documents, and then shown on a cluster.

**Symptom.** While the disk of the only other node stalled for 3 s, a write was acknowledged after about a second, with one copy.

**Cause.** The search for a mirror used only probes, which wait for the receiver's fsync. An earlier entry called this inherent, because slow peers look like
a partition. They do not: their state machines still answer.

**Fix.** The search also sends pings. While one was answered in the last 2 s, the batch waits, for up to 10 s. That covers two writes of a disk that does not yet
count as hung. A node that is cut off gets no answer, and acknowledges as early as before.

**Cost.** If the disks of all reachable nodes are hung or full, the first write takes 10 s instead of 1 s. A partition that begins during such a wait adds up to 2.3 s.

**What remains.** After the 10 s the node acknowledges alone. No second copy can be made then, and a node that reaches only failed disks may be behind a partition,
which never refuses a write.

**Tests.** `test_write_waits_for_the_slow_disk_of_its_only_mirror`, `a_connected_node_waits_for_mirrors_with_slow_disks`.
