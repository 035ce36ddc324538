# A region's loss destroyed writes while its second node was joining

**Found by.** An independent test of membership, repair and the loss of a region (by a model).

**Symptom.** A region had one serving node and one that was joining or returning. After a cut and its heal, five writes were acknowledged with `rumordb_remote_mirror_suspended` at 0, and all were lost with the region.

**Cause.** The node concluded from its first neighbor that its mirror was in another region, and so used no remote mirror. Joining nodes sort last among the neighbors, but are mirrors when no other answers. One confirmed the backlog of the cut,
so the new commits followed a gap that only this region could fill.

**Fix.** A node needs a remote mirror whenever its region has another member, in any role. If that member leaves during a suspension of the remote mirror, the node replaces its origins.

**Cost.** While the only other member of its region is joining or leaving, a node sends each batch to other regions twice.

**Test.** `test_write_survives_its_region_while_nodes_join`, and the simulator's seeds from 10000000000 on.

**The generator.** Of the 42 seeds that CI runs, 2 fail without this fix, 4 without [that of the release](near-mirror-releases-regional-commits.md), and 1 without [the later copies](missing-remote-copies-were-never-made.md).
The seeds 10007700100 to 10007700249 pass, and so do 20 from each of 7700100, 1007700100, 2507700100, 3007700100, 4007700100 and 9007700100.
