# Drained nodes on erased disks formed an empty cluster

**Found by** an independent, model-run test of the operator's tools, as a lead.

**Symptom.** The three first nodes were drained, erased, and started with their old `node.toml`. They became ready, and served an empty database at the old addresses.

**Cause.** That file lists only those nodes, and the members do not contact removed ones. So all known nodes had answered, as in a new cluster.

**Fix.** A node that learns of its removal writes the file `node_ID_was_removed` beside its keys. With that file, an empty disk and a configuration from before the removal, it refuses to start.
On an earlier disk it still starts, and hands over its writes.

**Cost.** A new cluster with the same key directories needs that file removed. A node that was removed as dead, and has not run since, lacks the file.

**Test.** `test_drained_nodes_on_erased_disks_do_not_form_an_empty_cluster`.
