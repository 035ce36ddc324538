# Tests of partial aggregates started before the state that they assume

The full CI found the first two on a busy machine. Both causes were in the preparation, and no assertion has changed.

## A cold standby

`test_partial_aggregates_survive_a_region_cut_beside_a_dead_node` scanned 332,477 rows, which is one partition. Its preparation
ran queries for 20 s and checked only the serving replicas. On a busy machine, a standby of `n3` had no partial aggregate yet when
the test killed `n3`, and only the serving replica starts the maintenance of a standby.

The first guess was a regression of 00e47c96 or e04f36e3. With four clusters on one core, however, ce749f5a and eaa43619 both
scanned those rows in 4 of 4 runs. `start_warm_cluster` now also waits until each node has a partial aggregate for each segment file.
Under the same load, eaa43619 then passed 8 of 8 runs. A first version waited for three on each node, which was wrong: a load that
pauses leaves up to four segments in a replica.

## A merge that was not installed

`test_search_that_costs_more_than_the_build_becomes_the_only_further_build` scanned 1,920 rows instead of 0. `start_shop` counted
segment files, but a merge creates its file before queries use it. So the first query could build from a block in the log, and
the end of that merge made the partial aggregate of all 16 segments obsolete. The second query then made a first build again,
without the slopes of all keys.

`start_shop` now waits until the logs of the load are removed, which follows the last merge and takes about 1 s more. The scan
occurred in 4 of 40 runs before, and in none of 200 afterwards. The other tests of `sql/test_first_price_changes.py` and
`sql/test_first_execution.py` have the same preparation, and passed 64 of 64 runs.

## The common cause

CI then failed in `test_floating_point_group_key_keeps_partial_aggregates_after_a_change`, where one query of five scanned all 2,000,000 rows. Loaded rows are blocks in the storage log, and a background thread merges
them from 1 s after the load. `VACUUM` does not wait for that. On an idle machine, the merge ended after 1.3 s, one query scanned all rows, and `discarded_aggregates_total{reason="segment_removed"}` rose by 2.
That thread has a low priority, so on a busy machine the same happens during any later assertion. The product behaves as documented, and the preparations were wrong.

They had five substitutes for the end of compaction: a sleep, a `VACUUM`, a median of five runs, the number of files and the removal of the logs. The last one misses the further merges after a load that has paused.
No file shows whether such a merge is due, so the metric `pending_merges` now asks the merge policy.

`wait_for_compaction` waits for equal replicas, for that metric and for a checkpoint. `wait_for_standby_aggregates` replaces the fixed times for standbys. Each test that asserts on one execution with
partial aggregates uses them, except those that poll for it. No limit has changed, and the median is now a maximum.
