# After a split of the partitions, a panic ended the maintenance of partial aggregates

Two independent tests (by a model), of repeated queries and of membership changes, found it. After a cluster had grown, each node
logged an index out of bounds. Its standby replicas got no partial aggregates, so a query scanned a whole partition after a node failed.

**Cause.** `run_if_due` used a partition's id as an index, which is equal only before the first split. Nothing restarted the task.

**Fix.** It uses `PartitionId::get_index`. The five periodic tasks of the executor now start through `spawn_background_task`, which
restarts a task a second after a panic, and counts that in `background_panics_total`.

**Tests.** `test_standby_replicas_build_partial_aggregates_after_partition_split`, `test_standby_replicas_keep_partial_aggregates_after_growth`
and `task_restarts_after_each_panic_until_it_returns`.
