# A restarted or paused node did not know where a client writes

## Found by

Independent, model-run tests of the rule for clients without a token, and of slow links.

## Symptom

1. A node restarted, and was cut off before its first statement without a token. A pool then missed its write there, and its `DELETE` was dropped.
2. With 120 ms between regions, the same happened at a node that had just resumed, without any partition.
3. After a restart, reads failed although a killed writer's mirror answered, because an unrelated node had long been down.
4. A table that the client had created at a silent node was reported as `42P01`.

## Cause

The directory and the start times of outages were only in memory, and the directory was loaded at the first lookup. That load had 250 ms, in which a new TLS connection
does not fit. The search for an unknown name ignored silent writers.

## Fix

- A node stores its entries in the file `writers`, 200 ms after a new one. It also loads its directory 2 s after its start.
- For 2 s after a start or a pause, a read waits for the unknown nodes that are up, unless only one is unknown.
- Replies to a load carry the ages of outages.
- An unknown name waits for silent writers, and then fails with `58R01`.

A second node that fails long *after* the writer still counts as a possible mirror: it may have been the writer's only link to the cluster.

## Cost

One small file, which may be missing or damaged. One exchange with each node at a start. Up to 2 s for a read if two nodes fall silent just then.

## Tests

`test_restarted_node_knows_where_a_client_writes`, `test_pool_updates_own_insert_at_a_distant_node_that_has_just_resumed`,
`test_mirror_answers_for_a_killed_node_after_a_restart_of_the_reader`, `test_pool_does_not_miss_its_table_behind_a_partition`.
