# A node with a hung disk stayed ready

**Found by:** an independent, model-run test of replication under faults.

**Symptom.** Its commits had no response while `/ready` returned 200, so a load balancer kept sending clients to it.

**Cause.** Readiness ignored the disk.

**Fix.** `/ready` returns 503 while the disk is [hung](hung-disk-stalls-reads.md). The first attempt watched only the checkpoint and
failed the test: a node whose own commit is the only one writes no checkpoint.

**Limit.** A commit that has started still waits for the disk.

**Tests.** `test_node_with_a_hung_disk_answers_a_commit_or_is_not_ready`.
