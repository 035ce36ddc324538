# The deterministic simulation

`tools/simulator` runs the production storage, commit log, replication protocol, choice of cuts, failure detector and task
scheduler on virtual time, in-memory disks and a simulated network. Scans wait for their cut and read snapshots as in
production. The query operators, the exchange and TCP are models, and SQL is not involved.

    cargo run --release -p rumordb-simulator -- faults --first-seed 0 --seed-count 10000
    RUST_LOG=info cargo run --release -p rumordb-simulator -- faults --first-seed 389    # one seed, with its faults

A seed takes about 0.7 s of one core, and reproduces a run on one commit only. `cargo test` runs 32 seeds and the scripted
scenarios. A run has 300 steps of inserts, upserts, DDL, lookups and scans by five moving sessions, on 1 to 9 nodes in up to
six regions; every 32nd has 12 to 30 nodes. Its faults are:

- power losses with torn sectors and directory entries, between jobs, inside a job and inside recovery;
- killed processes, whose unsynchronized writes stay in the page cache; pauses; clock jumps of hours;
- two-way, one-way and flapping partitions, single broken links, loss, duplication and reordering;
- slow, full, failing, old, empty and damaged disks. One disk is lost between two convergences, at most.

`src/random_run/mod.rs` lists the check of each invariant. Random runs do not check that a mirror is
awaited, or that a query fails only with a reason while faults last. Scenarios and the history checker do.

## Options

| option | result |
| --- | --- |
| Membership as an oracle that reports stopped, paused and fully cut-off nodes within 2 s | Kept for scripted scenarios, which need one-way faults that stay undetected. A fetch over a broken link would wait forever with it. |
| **The production failure detector** (random and large runs) | Needs two details of TCP. Without "a one-way link soon delivers nothing", a query hung. Without "a handshake marks the caller as up", replies after a heal were refused and catching up took 10 s. |
| Random steps only, for the rare branches of sealing | Too rare: 5% of the seeds seal an origin. Those branches have scripted scenarios. |

## Sweeps

| commit | seeds | failed |
| --- | --: | --: |
| 88c28e3, without queries and with the oracle | 52,500 | 4 |
| 7f054f5 | 24,000 | 5 |
| e792eed | 32,000 | 22 |
| bc19a01 | 100,000 | 2 |
| cb3a70d | 100,000 | **0** |
| b80b151; from here on with layout changes and a check of the notices | 12,400 | 10 |
| a5dd4e5 | about 29,400 | 3 |
| 4d1ee2c | about 90,000; it was interrupted | 6 |
| 5107eef | 23,000 | 2 |
| c802da4 | 100,800, of which 16,800 with layout changes | 3 |
| b21720a | 18,000, of which 6,000 with layout changes | 0 |
| 7e36f50 | 100,500 | 13 |
| 6551fee | 7,200, of which 4,800 with layout changes | 1 |

The three failures on c802da4 concerned notices, and are fixed.

The failure on 6551fee is open. In seed 1031001255, node 4 lacks a commit of node 1 that is 12 s old and only in node 2's log. Its notices name
the regions r0 and r2 as reconciling, but not the writer's region.

The sweep of cb3a70d had 2,165,084 faults, 18,219,450 acknowledged commits, 6,234,429 checked scans with 5,541,771 retried tasks,
131,084 power losses inside a job and 5,432 sealed origins.

These were defects of the system. Each test fails without its fix.

| seeds | cause | fix and test |
| --- | --- | --- |
| 25560, 38914, 41434 | Void commits spread only by the idle comparison, with one random peer every 15 s. | The peers take turns. `a_void_commit_on_one_replica_reaches_the_others_in_two_comparisons` |
| 51253 | A damaged replica could apply no delta, so its cut stayed before a `DROP`. Its peer had discarded that table, had no digest at that cut, and never counted as intact. | A peer reports right checksums without a digest. `a_damaged_replica_is_replaced_although_its_peer_has_discarded_a_dropped_table` |
| 389, 1098 (a short sweep before 7f054f5) | Exports differed. We found a cause by reading, and reproduced that: a conflict listed concurrently added columns in their order of arrival. | The export sorts them. `a_conflict_is_exported_identically_after_columns_were_added_concurrently` |
| 1679 | Only a mirror's log and one damaged replica held a commit. The other replica demanded it only from the origin's node. | That node passes the demand on. `a_replica_that_no_peer_supplies_gets_a_commit_that_only_a_mirrors_log_has` |
| 30080 | A void `DROP` was not repeated, because an equal valid one existed that had seen fewer rows. `system.conflicts` stayed unreadable where those rows were discarded. | `a_void_drop_is_repeated_if_an_equal_valid_one_has_seen_fewer_rows` |
| 30812 | A client's token lacked a dependency. By reading: it lost void commits before their seal was durable. | It uses the durable seals. `a_clients_token_keeps_a_void_commit_until_the_seal_is_durable` |
| 3047, 40748 | An origin took mirrored commits after unmirrored ones. From a trace we infer that those were released, by a frontier that only the lost disk had. The seal voided all of them. | An origin ends with an isolation. `a_mirrored_commit_follows_no_commit_with_one_copy_in_its_origin` |
| 57102 | An idle client's entry expired once all replicas held its writes. Another node's cut still lacked them, and it took the empty token as a complete answer. | A reply carries the ends of the expired writes. `a_stale_node_does_not_omit_the_write_of_an_expired_client_silently` |
| 71425, 1000014153 | A mirror reported an unacknowledged commit and then lost the only copy. Its node waited for it, and stayed in the notice. | The search for unpublished commits includes it, so the origin is sealed. `a_notice_ends_if_a_mirror_reports_an_unacknowledged_commit_and_then_loses_it` |
| 319920, 381926 | The same, for the commits behind a damaged frame of an unmirrored log. | The search includes the log. `a_notice_ends_if_a_damaged_frame_leaves_a_gap_in_an_unmirrored_log` |
| 1000010560 | A single node grew, and lost its disk in `switching`. No split replica could refill its old one. | `a_split_finishes_after_the_only_old_replica_is_lost_while_switching` |
| 1000201677, 1000203540 | A drained node was erased after one node had reported its removal, and that one lost its disk. The others waited for the drained node. | Two serving nodes store it first. `a_removal_survives_the_disk_loss_of_the_first_node_that_reports_it` |
| 1000311104 | An isolated node with an old disk had no notice for a node that its configuration marked as removed. | A removed node stays in the notice while the layout has it. One that was both added and removed since is not covered. `an_isolated_old_disk_has_a_notice_for_a_node_that_was_drained_since` |

These were defects of the checks. [history-checker.md](history-checker.md) has their independent review.

| seeds | cause | change |
| --- | --- | --- |
| 77, 438, 493 | The check required commits that were acknowledged alone on a disk that was then destroyed. | They are exempt. A mirrored commit is exempt only if it started before any mirror had answered again. |
| 925, 1013 | A mirror's disk can hold the only copy of a commit that was never acknowledged. | An origin of an intact node may be sealed, but never below an acknowledged commit. |
| 18 seeds on e792eed | A new check required that no cut has ever held such a commit. Nothing promises that. | Removed. |
| 16268 | A new check found a void commit in a log. That write had failed, and reappeared after a power loss. | It counts only copies that the mirror has confirmed. |
| 30098 | A paused mirror's reply reached the writer's next boot, and counted (inferred from the times). | It does not count. |
| 1340, 9485, 11208, 16680 | The last scans started while membership still reported nodes as down. | They start 5 s after the heal, the documented limit. |
| 1856 | Conflicts were read at a cut that did not yet hold a `DROP`. | Convergence includes that they are readable. |
| 71245 | An export reads commit indexes through a cache, so the cluster counted as converged before a node had found its damage. It then recovered during the last queries. | Convergence includes that damaged nodes pass verification. |
| 1000005291 | A node restarted in isolation after the request to remove it as dead, and acknowledged commits alone. The check required them. | Its disk counts as destroyed. Its mirrored commits are still required. |

A model that had not written the last two changes reviewed them too. The first review also pointed out that a mirrored commit could be void after a fourth isolation: see [lost-logs.md](lost-logs.md).
An earlier version failed on seed 358, where a lost empty push waited 86 s for the bulk lane's timeout. Small pushes now use
the live lane.

## Known faults, and their tests

Tests without a crate are in `tools/simulator/tests/scenarios`. A model found these faults in a draft of the protocol.

| | fault | test |
| --- | --- | --- |
| 1 | Frontiers never merge when each side lists the other as lagging | `frontiers_converge_when_writes_stop_at_the_heal`, `frontiers_merge_although_each_replica_of_a_partition_lags_for_some_origin` |
| 2 | Discarding history by timestamp breaks under a slow clock | `an_old_disk_with_a_slow_clock_writes_below_old_history_and_changes_no_old_cut` |
| | A read below the discarded history is wrong | storage: `cut_before_an_expiry_is_exact_until_its_release_and_then_is_refused` |
| | A fast clock discards at once, and a dead node stops all discarding | storage: `minority_of_wrong_clocks_expires_no_live_row_and_delays_no_expiry`; postgres: `majority_expires_rows_and_late_writes_of_an_isolated_node_are_conflicts` |
| 3 | An old disk ends an origin before its mirror's copy does | `an_old_disk_does_not_end_an_origin_before_its_mirrors_copy` |
| | A cut that omits a closed origin implies the wrong end | replication: `expansion_is_exact_with_any_known_base_and_fails_without_it`, and every cut of the random runs |
| 4 | A node answers before it has recovered | `an_empty_or_old_disk_answers_only_after_catching_up` |
| 5 | One copy is acknowledged although other nodes respond | `paused_mirrors_are_replaced_at_the_cost_of_one_timeout`, `a_node_acknowledges_alone_only_while_no_node_responds` |
| 6 | The dependents of a lost log stay invisible | `losing_an_origin_and_both_mirrors_does_not_block_later_writes` |
| 7a | A slow clock orders a write before its dependency | `an_update_through_a_slow_clock_wins_and_a_concurrent_one_is_a_conflict` |
| 7b | An assignment drops an increment that it has not seen | storage: `update_that_has_seen_only_the_last_increment_is_a_conflict` |
| 7c | A concurrent `DO NOTHING` leaves no trace | storage: `concurrent_insert_if_absent_of_a_different_row_is_a_conflict` |
| 7d | An insert without effect is not stored | storage: `insert_without_effect_applies_once_a_late_commit_precedes_it` |
| 8 | One foreign token stalls all queries of a node | `a_token_from_the_other_side_does_not_stall_a_nodes_queries_after_a_heal` |
| 9 | Sessions wait for each other's dependencies | `an_unavailable_dependency_does_not_hide_other_sessions`, `a_roaming_token_does_not_block_the_sessions_that_share_deferred_origins` |
| 10 | A first read waits for every node | `a_paused_node_delays_one_request_about_a_client` |
| 11 | A recovering first replica does not forward | `a_recovering_nearest_replica_does_not_starve_the_other_two` |
| 12 | Rows lose their table to concurrent DDL | `concurrent_creates_leave_one_name_a_conflict_and_all_rows`; storage: `drop_frees_space_and_keeps_concurrent_rows_as_conflicts` |
| 13 | A token is not a cut | `a_token_includes_the_dependencies_of_earlier_commits_of_its_origin` |
| | Catching up replaces what a replica holds | `a_node_that_lost_its_disk_reuses_no_commit_id` |
| | A replay restores a deleted conflict | storage: `deleted_conflict_stays_deleted_but_a_further_lost_write_is_reported` |
| | Resent writes | storage: `resent_increment_counts_twice` (as documented), `resent_insert_over_an_unseen_deletion_is_a_conflict` |
| | Layout changes have no protocol | `a_cluster_grows_from_3_to_12_nodes_and_shrinks_to_6_under_writes`, `promises_hold_under_random_faults_and_layout_changes` |

We foresaw these in layout changes and expiry.

| fault | test |
| --- | --- |
| A partition moves away and back, and both sides drop it | `an_old_disk_does_not_drop_a_partition_that_has_moved_away_and_back`. Only an old disk can be that far behind. |
| A late write moves the time of a discarded row | storage: `update_of_the_time_keeps_a_row_unless_it_is_late_and_then_is_a_conflict` |
| Late rows below the bound vanish | storage: `late_rows_below_the_bound_are_conflicts_for_one_more_period`; postgres: `majority_expires_rows_and_late_writes_of_an_isolated_node_are_conflicts` |

Other systems have reported these.

| | fault | test |
| --- | --- | --- |
| 1 | Skew handling repeats the rows of an outer join | query: `joins_of_every_type_equal_the_reference`. It rotates through the strategies, and runs all with `RUMORDB_EXHAUSTIVE_TESTS=1`. |
| 2 | A retried task routes rows differently | `a_worker_that_is_paused_and_resumed_at_any_moment_changes_no_scan`; execution: `lost_output_of_a_nondeterministic_task_still_counts_each_row_once` |
| 3 | The answer depends on the replica | `a_delayed_replica_does_not_change_an_answer`, `a_scan_at_any_node_returns_the_sessions_writes_although_a_replica_is_delayed` |
| 4 | A hash join exceeds the memory | rumordb: `operators_spill_or_fail_within_the_memory_limit`, `join_on_one_key_with_ten_times_the_memory_fails_while_writes_continue` |
| 5 | A backlog overloads the cluster | `a_cut_off_region_keeps_working_and_reconciles_cheaply`, `a_backlog_does_not_delay_commits` |
| 6 | Adding a column rewrites the table everywhere | `adding_a_column_costs_the_same_traffic_for_any_number_of_rows` |
| 7 | Clock skew loses an overwrite | `an_update_through_a_slow_clock_wins_and_a_concurrent_one_is_a_conflict` |
| 8 | A node that lost its disk reuses counters | `a_node_that_lost_its_disk_reuses_no_commit_id` |
| 9 | Grown vectors never compare as equal | `a_hundred_restarts_leave_small_messages_and_nothing_to_reconcile` |
| 10 | Failure detection flaps under load | network: `starved_nodes_and_duplicated_packets_mark_no_healthy_node_down`; `promises_hold_under_random_faults` requires that no replica moves |
| 11 | Restarts overflow the gossip packet | network: `restarts_of_all_nodes_do_not_increase_the_traffic`; `a_node_joins_after_every_node_has_restarted_three_times`, with 30 nodes or `LAYOUT_TEST_NODES=300` |
| 12 | Concurrent DDL merges into an invalid schema | `concurrent_creates_leave_one_name_a_conflict_and_all_rows` |

## Planted bugs

[history-checker.md](history-checker.md) has an independent set.

| bug | caught by |
| --- | --- |
| a seal ends at the most advanced partition | three tests in `lost_logs` |
| a seal ignores the logs | nothing; we added `an_origin_is_not_sealed_while_a_slow_mirror_has_its_next_commit` |
| a seal ignores that a commit was replicated | nothing; we added `a_lost_log_and_a_lost_partition_void_no_replicated_commit` |
| no change of origin group after an isolation | `a_mirrored_commit_survives_the_loss_of_earlier_unmirrored_ones` |
| deferred origins ignore risk | `a_roaming_token_does_not_block_the_sessions_that_share_deferred_origins` |
| a replica is set aside without an intact peer | `a_damaged_replica_stays_until_a_peer_shows_an_intact_copy` |
| a frontier is visible without being durable | `a_frontier_that_is_not_durable_is_not_visible` |
| no directory sync before the manifest's rename | nothing; we added storage's `torn_power_loss_at_any_step_of_a_checkpoint_loses_nothing` |
| any unknown own commit means an old disk | `a_batch_that_only_a_mirror_has_is_no_sign_of_an_old_disk` |
| a lost forward is still awaited | not by the test that was meant to; `a_load_does_not_wait_for_a_forward_that_a_restart_has_lost` replaces it |

## Sweeps with announced clients

b8bc267 passed 1,000 new seeds. 8a206e5 passed seeds 6000000 to 6000999, and all but one of 1006000000 to 1006000599.

**Seed 1006000063** was a fault of the simulated client. At 45.57 s, with no broken link, node 0's lookup of node 7's client returned
nothing. My first guess was a directory entry that had been removed too early. A trace of the client messages showed otherwise: node 7
took the client's first commit at 45.543 s, its announcement was delayed and reached node 0 at 45.606 s, and the round ended at 45.625 s.
A SQL session waits for that end before it commits, but the simulated session had counted the commit as acknowledged at once. It now
requests the announcement too, and a commit counts from the later of the two responses. That request changes the random schedule, so
the trace is the evidence, and not that the seed now passes.

## Three missing notices

| seed | cause | change |
| --- | --- | --- |
| 1023100632 | A damaged log had lost 16 of a node's own commits, 13 s old. Once its peers reported them, the notice about its disk ended, and the omission counted as ordinary staleness for 2 s. | The node names itself until its cut has all its forgotten commits. |
| 23123177 | A node lost its disk, and the mirror of its last commit could not publish it. The notice named only the mirror's region. | A node also reports a stall while its forgotten commits are unpublished. |
| 2023110630 | A node acknowledged a write in isolation, a second after its removal as dead. The members' notice ended with the removal. | The check was relaxed. It had excused only such a node's unmirrored writes from before the request. A notice for later ones could never end, and the guarantees now say so. |

## Further seeds of that sweep

A change of the protocol changes the course of a seed, so a seed that passes afterwards is weak evidence.

| seed | cause | change |
| --- | --- | --- |
| 23125733, 23183850, 2023142493 | A missing notice for a commit of a lost or damaged disk, probably as in 23123177 | They pass with that fix. For the 2 s until the node reports its stall, a notice can still name only the mirror's region. |
| 1023191978 | In an idle cluster, a second drain took 11 s to reach the node that the simulated operator asks. So the operator added no node, and the drain rightly waited for a third copy. | The operator asks all nodes. |
| 2023116075 | A commit whose fsync had failed was only at a mirror, which was removed as dead. Its origin was sealed, and the mirror's return then imported the void commit into a member's log, as documented. | The import now raises the seal. `a_dead_mirror_that_returns_after_the_seal_leaves_no_void_commit_in_a_log` |
