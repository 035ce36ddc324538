# Nodes on empty disks with an outdated `node.toml` answered like a new cluster

**Found by** reasoning about [the bootstrap](../../design/bootstrap.md), and then shown on a cluster.

**Symptom.** A cluster grew from three nodes to four. While n3 was down, the first three started on empty disks with their first `node.toml`. They listed no tables.

**Cause.** All nodes that they knew had answered and were empty, as in a new cluster. Only a cluster of one node recorded its growth outside the data directory.

**Fix.** Every node lists the added members in the file `cluster_has_grown` beside its keys. It starts with those, as it would with a current `node.toml`.

**Cost.** A new cluster with the same key directories needs that file removed.

**The nodes alone cannot decide** if the key directories are replaced too, or are read-only, and no added node is reachable. The nodes then have the files, and get the messages, of a new cluster
whose nodes have all started, and that takes DDL without any command. So any rule that refuses the one refuses the other, until an operator tells them apart.

**The attempt.** A build trusted an empty catalog only after `CALL rumordb.bootstrap()`. The first `CREATE TABLE` of a new cluster with all its nodes then failed with `58R01`. The local `cluster` command could make
that call, but each script that follows the released steps for separate machines would break. The bug needs an outdated file, the loss of every machine in it, and no reachable added node, so the attempt was dropped.
A marker of a new cluster in the output of `rumordb init` fails too, because the outdated copy has it.

**Test.** `test_first_nodes_on_empty_disks_with_an_outdated_config_form_no_new_cluster`, whose case `machines` is an expected failure.
