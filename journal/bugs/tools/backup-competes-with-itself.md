# The files of one backup took each other's memory

**Found by:** an independent, model-run test of backups, as a lead; reproduced later.

**Symptom.** After 36 nodes of 128 MiB had shrunk to 3, `rumordb backup` failed with `53200` on an idle cluster. With 24 nodes it needed its last attempt.

**Cause.** Partitions never merge, so each node got 12 exports at once. Each reserves 32 MiB, and a file had only three rounds in 6 s.

**Fix.** A round that was refused for memory does not count while other files of the backup receive data. A wait at the node was rejected: one file can
take longer than any timeout that still detects a silent node.

**Cost.** None for a backup that succeeded before.

**Test.** `test_backup_of_a_shrunken_cluster_waits_for_the_memory_of_its_other_files`.
