# `mirror = "near"` released commits that only one region had

**Found by.** An independent test of membership, repair and the loss of a region (by a model).

**Symptom.** In a cluster of two regions, the recovery from the loss of one never ended, and writes of the surviving region stayed invisible. A node with `"near"` also dropped the remote copies that it held for nodes with `"remote"`, which lost 23 of 100 rows.

**Cause.** The release required two regions only if the releasing node had the setting `"remote"`. The seal trusts the release, so it refused to end an origin that seemed replicated.

**Fix.** The release ignores the setting. Using the writer's setting would have needed it in every batch, and would have kept the hang for writers with `"near"`.

**Cost.** With `"near"`, the logs of a cluster of two regions now grow while a replica is down, as they do with `"remote"`, until that node is suspended.

**Test.** `test_cluster_recovers_from_a_region_loss_with_near_mirrors`, `test_write_survives_its_region_beside_nodes_with_near_mirrors`, and the simulator's seeds from 10000000000 on.
