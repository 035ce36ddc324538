//! One fault or one cost at a time. All durations are virtual, so the results are reproducible.

use std::time::Duration;

use rumordb_filesystem::MemoryFileSystem;
use rumordb_network::TrafficClass;
use rumordb_replication::NodeState;
use rumordb_replication::protocol::{Lane, Request, Response};
use rumordb_replication::testing::table::build_insertion;
use rumordb_replication::worker::Role;
use rumordb_simulator::cluster::Cluster;
use rumordb_simulator::history::{BASKET, LOAD, Shape, get_client};
use rumordb_types::{Cut, NodeId, SqlState};

use crate::support::*;

#[test]
fn a_healthy_cluster_publishes_quickly_and_then_is_idle() {
    let (mut cluster, mut history) = start_cluster(12, 3);
    let nodes = cluster.list_nodes();
    history.run_writes(&mut cluster, &nodes, BASKET, (100 * MILLISECOND, SECOND));
    wait_until_visible(&mut cluster, &nodes, &history.build_acknowledged_vector(), SECOND / 2);
    assert_eq!(cluster.traffic.reconciliation_byte_count, 0);
    assert!(choose_cut(&mut cluster, FIRST).notices.is_empty());
    history.check_convergence(&mut cluster);
    cluster.run_for(5 * SECOND);
    let (cut, message_count) = (choose_cut(&mut cluster, FIRST).cut, cluster.traffic.message_count);
    cluster.run_for(60 * SECOND);
    assert!(
        cluster.traffic.message_count - message_count < 12 * 60,
        "expected under 1 message per second and node"
    );
    assert_eq!(choose_cut(&mut cluster, FIRST).cut, cut);
}

#[test]
fn a_session_reads_its_write_without_waiting_for_a_push() {
    let (mut cluster, mut history) = start_cluster(6, 1);
    for partition in cluster.layout.clone().partitions.iter() {
        let token = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap().token;
        let start_time = cluster.now;
        let request =
            Request::WaitForCut { partition: partition.id, vector: token.vector, timeout: SECOND };
        cluster.execute_request(partition.replicas[0], request).unwrap();
        assert!(cluster.now - start_time < 6 * MILLISECOND);
    }
}

#[test]
fn one_paused_mirror_costs_a_commit_only_the_hedge_delay() {
    let (mut cluster, mut history) = start_cluster(6, 1);
    cluster.pause_node(NodeId(1), 10 * SECOND);
    for _ in 0..50 {
        let receipt = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
        assert!(cluster.mirrored_commits.contains_commit(receipt.id));
        cluster.run_for(20 * MILLISECOND);
    }
    assert!(history.writes.iter().all(|write| write.latency < 15 * MILLISECOND));
    assert!(history.writes[40..].iter().all(|write| write.latency < 5 * MILLISECOND));
    history.check_convergence(&mut cluster);
}

#[test]
fn hedges_become_rare_if_all_mirrors_are_equally_slow() {
    let [fast, slow] = [0, 20].map(|delay| {
        let (mut cluster, mut history) = start_cluster(6, 1);
        cluster.nodes[1..].iter_mut().for_each(|node| node.disk_delay = delay * MILLISECOND);
        history.run_writes(&mut cluster, &[FIRST], BASKET, (100 * MILLISECOND, 3 * SECOND));
        cluster.traffic.class_byte_counts[&Some(TrafficClass::Commit as u8)]
    });
    assert!(slow < fast * 5 / 4, "{slow} bytes against {fast}");
}

#[test]
fn paused_mirrors_are_replaced_at_the_cost_of_one_timeout() {
    let (mut cluster, mut history) = start_cluster(6, 1);
    [NodeId(1), NodeId(2)].into_iter().for_each(|mirror| cluster.pause_node(mirror, 10 * SECOND));
    for _ in 0..10 {
        history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    }
    assert!(history.writes[0].latency < 300 * MILLISECOND);
    assert!(history.writes[1..].iter().all(|write| write.latency < 5 * MILLISECOND));
    cluster.replace_disk(FIRST, MemoryFileSystem::default());
    let (nodes, acknowledged) =
        (list_other_nodes(&cluster, &[FIRST]), history.build_acknowledged_vector());
    wait_until_visible(&mut cluster, &nodes, &acknowledged, 20 * SECOND);
    history.check_convergence(&mut cluster);
}

#[test]
fn a_node_acknowledges_alone_only_while_no_node_responds() {
    let (mut cluster, mut history) = start_cluster(24, 3);
    let last = NodeId(23);
    cluster.partition_nodes(&[FIRST, last]);
    let receipt = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    assert!(cluster.mirrored_commits.contains_commit(receipt.id));
    cluster.partition_nodes(&[FIRST]);
    for _ in 0..5 {
        history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    }
    assert!(history.writes[1].latency < 3 * SECOND / 2);
    assert!(history.writes[2..].iter().all(|write| write.latency < 5 * MILLISECOND));
    cluster.crash_node(FIRST);
    history.check_convergence(&mut cluster);
    let receipt = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    assert!(cluster.mirrored_commits.contains_commit(receipt.id));
}

#[test]
fn a_failed_fsync_is_not_acknowledged_and_the_log_recovers() {
    let (mut cluster, mut history) = start_cluster(3, 3);
    cluster.get_node(FIRST).disk.set_sync_failing(true);
    for _ in 0..3 {
        let error = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap_err();
        assert_eq!(error.state, SqlState::DISK_FULL);
        cluster.run_for(SECOND);
    }
    cluster.remove_faults();
    cluster.run_for(SECOND);
    history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    history.check_convergence(&mut cluster);
}

#[test]
fn both_sides_of_a_partition_stay_readable_and_each_row_crosses_once_per_region() {
    const ROW: Shape = Shape(4, 2000);
    // With two regions, some replica sets have two replicas on one side.
    for (node_count, region_count, lacking_region_count) in [(6, 3, 2), (6, 2, 1)] {
        let (mut cluster, mut history) = start_cluster(node_count, region_count);

        let side = cluster.list_region_nodes("r0");
        let other_side = list_other_nodes(&cluster, &side);
        cluster.partition_nodes(&side);
        history.run_writes(&mut cluster, &side, ROW, (200 * MILLISECOND, 8 * SECOND));
        wait_until_visible(&mut cluster, &side, &history.build_acknowledged_vector(), SECOND);
        let notices = choose_cut(&mut cluster, other_side[0]).notices;
        assert!(notices.len() == 1 && notices[0].contains("region r0 since 2027-"), "{notices:?}");
        // The payload has 6 bits of entropy per byte.
        let missing_size = history.writes.len() as u64 * ROW.0 as u64 * ROW.1 as u64 * 6 / 8;
        history.run_writes(&mut cluster, &other_side, BASKET, (SECOND, SECOND));
        let size_before_heal = cluster.traffic.remote_data_byte_count;
        cluster.remove_faults();
        cluster.faults.reconciliation_delay = 3 * SECOND;
        for _ in 0..10 {
            cluster.run_for(SECOND / 2);
            for node in [side[0], other_side[0]] {
                let plan = choose_cut(&mut cluster, node);
                assert!(
                    history.check_rows(&cluster, &plan),
                    "{plan:?} would wait for reconciliation"
                );
            }
        }
        let notices = choose_cut(&mut cluster, other_side[0]).notices;
        assert!(
            notices
                .iter()
                .any(|notice| notice.contains("region r0") && notice.contains("reconciling")),
            "{notices:?}"
        );
        history.check_convergence(&mut cluster);
        let ratio = (cluster.traffic.remote_data_byte_count - size_before_heal) as f64
            / (missing_size * lacking_region_count) as f64;
        assert!((0.9..1.2).contains(&ratio), "reconciliation sent {ratio} times the missing bytes");
    }
}

#[test]
fn an_answer_has_a_notice_until_it_includes_the_writes_of_an_outage() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    let side = cluster.list_region_nodes("r2");
    cluster.partition_nodes(&side);
    history.run_writes(&mut cluster, &side, Shape(4, 2000), (200 * MILLISECOND, 10 * SECOND));
    cluster.remove_faults();
    cluster.faults.reconciliation_delay = SECOND;
    let acknowledged = history.build_acknowledged_vector();
    for _ in 0..1500 {
        let plan = choose_cut(&mut cluster, FIRST);
        assert!(plan.cut.vector.covers(&acknowledged) || !plan.notices.is_empty());
        cluster.run_for(10 * MILLISECOND);
    }
    assert_eq!(choose_cut(&mut cluster, FIRST).notices, [""; 0]);
}

#[test]
fn a_side_without_replicas_keeps_its_backlog_and_names_the_missing_partitions() {
    let (mut cluster, mut history) = start_cluster(6, 6);
    cluster.partition_nodes(&[FIRST]);
    history.run_writes(&mut cluster, &[FIRST], BASKET, (100 * MILLISECOND, 5 * SECOND));
    let plan = choose_cut(&mut cluster, FIRST);
    assert_eq!(plan.replicas.iter().filter(|replicas| replicas.is_empty()).count(), 3);
    cluster.crash_node(FIRST);
    history.check_convergence(&mut cluster);
}

#[test]
fn the_log_stays_level_while_a_replica_is_down() {
    let (mut cluster, mut history) = start_cluster(3, 3);
    cluster.crash_node(NodeId(2));
    history.run_writes(&mut cluster, &[FIRST], Shape(2, 2000), (100 * MILLISECOND, 40 * SECOND));
    for node in &cluster.nodes {
        assert!(node.compute_log_size() < 200_000, "1.6 MB were written");
    }
    history.check_convergence(&mut cluster);
}

#[test]
fn an_unavailable_dependency_does_not_hide_other_sessions() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    let side = cluster.list_region_nodes("r2");
    cluster.partition_nodes(&side);
    let foreign_token =
        history.execute_write(&mut cluster, side[0], &Cut::default()).unwrap().token;
    let blocked = history.execute_write(&mut cluster, FIRST, &foreign_token).unwrap();
    let first = history.execute_write(&mut cluster, NodeId(1), &Cut::default()).unwrap();
    let deferred = history.execute_write(&mut cluster, FIRST, &first.token).unwrap();
    let independent = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    for receipt in [deferred, independent] {
        wait_until_visible(&mut cluster, &[FIRST, NodeId(1)], &receipt.token.vector, 5 * SECOND);
    }
    assert!(!choose_cut(&mut cluster, FIRST).cut.vector.contains_commit(blocked.id));
    history.check_convergence(&mut cluster);
}

#[test]
fn a_roaming_token_does_not_block_the_sessions_that_share_deferred_origins() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    let side = cluster.list_region_nodes("r2");
    cluster.partition_nodes(&side);
    let mut tokens = vec![Cut::default(); 20];
    for (index, token) in tokens.iter_mut().enumerate() {
        let node = if index % 4 == 0 { side[0] } else { NodeId(1) };
        *token = history.execute_write(&mut cluster, node, token).unwrap().token;
    }
    cluster.run_for(3 * SECOND);
    for _ in 0..40 {
        // Each session reads, and every second one also visits another reachable node.
        let first_index = history.writes.len();
        for (index, token) in tokens.iter_mut().enumerate() {
            token.join(&choose_cut(&mut cluster, FIRST).cut);
            if index % 2 == 1 {
                let start = history.execute_write(&mut cluster, NodeId(1), &Cut::default());
                token.join(&start.unwrap().token);
            }
        }
        let indices: Vec<_> = (tokens.iter())
            .map(|token| history.start_write(&mut cluster, FIRST, token, BASKET))
            .collect();
        cluster.run_for(100 * MILLISECOND);
        history.collect_outcomes(&mut cluster);
        assert!(history.writes[first_index..].iter().all(|write| write.get_receipt().is_some()));
        for (token, index) in tokens.iter_mut().zip(indices) {
            *token = history.writes[index].get_receipt().unwrap().token.clone();
        }
    }
    for (_, token) in tokens.iter().enumerate().filter(|(index, _)| index % 4 != 0) {
        wait_until_visible(&mut cluster, &[FIRST, NodeId(1)], &token.vector, 2 * SECOND);
    }
    let notices = choose_cut(&mut cluster, NodeId(1)).notices;
    assert!(notices.iter().any(|notice| notice.contains("n0 is still reconciling")), "{notices:?}");
    cluster.remove_faults();
    let acknowledged = history.build_acknowledged_vector();
    for _ in 0..5000 {
        let plan = choose_cut(&mut cluster, NodeId(1));
        let has_notice = plan.notices.iter().any(|notice| notice.contains("region r0"));
        let mut own = acknowledged.iter().filter(|(origin, _)| origin.get_node() == FIRST);
        assert!(has_notice || own.all(|(origin, end)| plan.cut.vector.get_sequence(origin) >= end));
        cluster.run_for(MILLISECOND);
    }
    history.check_convergence(&mut cluster);
    cluster.run_for(5 * SECOND);
    assert!(choose_cut(&mut cluster, NodeId(1)).notices.is_empty());
}

#[test]
fn a_session_that_stays_at_a_restarted_node_does_not_inherit_a_roaming_token() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    let side = cluster.list_region_nodes("r2");
    cluster.partition_nodes(&side);
    let foreign = history.execute_write(&mut cluster, side[0], &Cut::default()).unwrap();
    let own = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    cluster.crash_node(FIRST);
    cluster.start_node(FIRST);
    let indices = [&foreign, &foreign, &foreign, &own]
        .map(|receipt| history.start_write(&mut cluster, FIRST, &receipt.token, BASKET));
    let token = history.wait_for_outcome(&mut cluster, indices[3]).unwrap().token;
    assert!(!token.vector.contains_commit(foreign.id));
}

#[test]
fn a_session_that_alternates_between_nodes_does_not_fall_behind() {
    let (mut cluster, mut history) = start_cluster(6, 1);
    let mut token = Cut::default();
    for index in 0..500 {
        token = history.execute_write(&mut cluster, NodeId(index % 3), &token).unwrap().token;
    }
    let nodes = cluster.list_nodes();
    wait_until_visible(&mut cluster, &nodes, &token.vector, SECOND / 2);
}

#[test]
fn a_sale_does_not_wait_behind_a_load() {
    let (mut cluster, mut history) = start_cluster(3, 1);
    cluster.worker_delays.extend([Role::Log, Role::Apply].map(|role| ((Lane::Bulk, role), SECOND)));
    let load_index = history.start_write(&mut cluster, FIRST, &Cut::default(), LOAD);
    let token = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap().token;
    wait_until_visible(&mut cluster, &[NodeId(1)], &token.vector, SECOND / 2);
    history.collect_outcomes(&mut cluster);
    assert!(history.writes[load_index].outcome.is_none());
    history.check_convergence(&mut cluster);
    assert_eq!(history.build_acknowledged_vector().iter().len(), 2);
}

#[test]
fn a_load_waits_for_a_second_replica_unless_none_is_up() {
    const COMMIT_COUNT: usize = 36;
    for are_replicas_up in [true, false] {
        let (mut cluster, mut history) = start_cluster(6, 3);
        cluster.run_for(SECOND);
        for node in [NodeId(4), NodeId(5)] {
            match are_replicas_up {
                true => cluster.get_node(node).disk_delay = 100 * SECOND,
                false => cluster.crash_node(node),
            }
        }
        for _ in 0..COMMIT_COUNT {
            history.start_write(&mut cluster, FIRST, &Cut::default(), Shape(8, 1_000_000));
        }
        // The pushes to the slow set have timed out by then, so their window holds no commit back.
        cluster.run_for(30 * SECOND);
        history.collect_outcomes(&mut cluster);
        assert!(history.list_receipts().count() >= 24, "the window holds 192 MiB");
        assert_eq!(history.list_receipts().count() < COMMIT_COUNT, are_replicas_up);
        let token = history.execute_write(&mut cluster, FIRST, &Cut::default());
        assert!(token.is_ok(), "a small commit does not wait");
        cluster.run_for(40 * SECOND);
        history.collect_outcomes(&mut cluster);
        assert_eq!(history.list_receipts().count(), COMMIT_COUNT + 1);
    }
}

#[test]
fn a_load_is_pushed_again_soon_after_its_replicas_restart() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    cluster.worker_delays.insert((Lane::Bulk, Role::Apply), SECOND / 2);
    let index = history.start_write(&mut cluster, FIRST, &Cut::default(), LOAD);
    let token = history.wait_for_outcome(&mut cluster, index).unwrap().token;
    cluster.run_for(SECOND / 4);
    (3..6).for_each(|index| cluster.crash_node(NodeId(index)));
    cluster.remove_faults();
    wait_until_visible(&mut cluster, &[FIRST], &token.vector, 3 * SECOND);
    history.check_convergence(&mut cluster);
}

#[test]
fn a_load_does_not_wait_for_a_forward_that_a_restart_has_lost() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    cluster.worker_delays.insert((Lane::Bulk, Role::Apply), SECOND / 2);
    history.start_write(&mut cluster, FIRST, &Cut::default(), LOAD);
    cluster.run_for(SECOND / 4);
    cluster.crash_node(NodeId(4));
    cluster.start_node(NodeId(4));
    let token = history.wait_for_outcome(&mut cluster, 0).unwrap().token;
    wait_until_visible(&mut cluster, &[FIRST], &token.vector, 3 * SECOND);
}

#[test]
fn a_batch_that_only_a_mirror_has_is_no_sign_of_an_old_disk() {
    let (mut cluster, mut history) = start_cluster(3, 3);
    history.run_writes(&mut cluster, &[FIRST], BASKET, (100 * MILLISECOND, SECOND));
    cluster.get_node(FIRST).disk.set_sync_failing(true);
    history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap_err();
    let disk = cluster.get_node(FIRST).disk.copy_durable_state();
    cluster.replace_disk(FIRST, disk);
    cluster.run_for(5 * SECOND);
    cluster.start_node(FIRST);
    for _ in 0..1000 {
        assert_eq!(cluster.get_view(FIRST).unwrap().get_node_state(FIRST), NodeState::Up);
        cluster.run_for(MILLISECOND);
    }
    history.check_convergence(&mut cluster);
}

#[test]
fn a_lost_push_of_a_small_backlog_is_repeated_soon() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    cluster.partition_nodes(&[0, 1, 2].map(NodeId));
    cluster.run_for(3 * SECOND);
    let token = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap().token;
    cluster.remove_faults();
    cluster.faults.loss_probability = 1.0;
    cluster.run_for(3 * SECOND);
    cluster.remove_faults();
    wait_until_visible(&mut cluster, &[NodeId(3)], &token.vector, 8 * SECOND);
}

#[test]
fn a_query_gets_a_published_load_from_the_log_while_its_push_is_stuck() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    cluster.run_for(SECOND);
    (3..6).for_each(|index| cluster.crash_node(NodeId(index)));
    cluster.run_for(3 * SECOND);
    let index = history.start_write(&mut cluster, NodeId(1), &Cut::default(), LOAD);
    let vector = history.wait_for_outcome(&mut cluster, index).unwrap().token.vector;
    cluster.run_for(SECOND);
    cluster.remove_faults();
    cluster.faults.broken_links.insert((NodeId(1), NodeId(4)));
    cluster.faults.reconciliation_delay = 60 * SECOND;
    cluster.run_for(3 * SECOND);
    let partition = cluster.layout.list_node_partitions(NodeId(3)).next().unwrap().id;
    let request = Request::WaitForCut { partition, vector, timeout: 2 * SECOND };
    cluster.execute_request(NodeId(3), request).unwrap();
}

#[test]
fn a_query_gets_its_own_load_from_the_log_while_its_push_is_stuck() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    cluster.run_for(SECOND);
    cluster.worker_delays.insert((Lane::Bulk, Role::Apply), 60 * SECOND);
    let index = history.start_write(&mut cluster, NodeId(1), &Cut::default(), LOAD);
    let vector = history.wait_for_outcome(&mut cluster, index).unwrap().token.vector;
    let partition = cluster.layout.list_node_partitions(NodeId(3)).next().unwrap().id;
    let request = Request::WaitForCut { partition, vector, timeout: 3 * SECOND };
    cluster.execute_request(NodeId(3), request).unwrap();
}

#[test]
fn commits_wait_for_slow_replicas_but_not_for_stalled_ones() {
    const COMMIT_COUNT: usize = 20;
    for (apply_delay, is_applied) in [(SECOND / 2, true), (1000 * SECOND, false)] {
        let (mut cluster, mut history) = start_cluster(1, 1);
        cluster.worker_delays.insert((Lane::Live, Role::Apply), apply_delay);
        for _ in 0..COMMIT_COUNT {
            history.start_write(&mut cluster, FIRST, &Cut::default(), Shape(1, 1_000_000));
            cluster.run_for(10 * MILLISECOND);
        }
        history.collect_outcomes(&mut cluster);
        assert_eq!(history.list_receipts().count(), 13, "the window holds 12 MiB");
        cluster.run_for(3 * SECOND);
        history.collect_outcomes(&mut cluster);
        assert_eq!(history.list_receipts().count(), COMMIT_COUNT);
        let visible = choose_cut(&mut cluster, FIRST).cut.vector;
        assert_eq!(visible.covers(&history.build_acknowledged_vector()), is_applied);
    }
}

#[test]
fn a_paused_node_delays_one_request_about_a_client() {
    let (mut cluster, _) = start_cluster(6, 1);
    cluster.pause_node(NodeId(3), 10 * SECOND);
    for limit in [300 * MILLISECOND, 2 * MILLISECOND] {
        let start_time = cluster.now;
        let response = cluster.execute_request(FIRST, Request::FetchClientToken(get_client(FIRST)));
        let Ok(Response::ClientToken(answer)) = response else { panic!("expected a token") };
        assert_eq!(answer.unanswered_nodes, [NodeId(3)]);
        assert!(cluster.now - start_time < limit);
    }
}

#[test]
fn a_replica_that_reaches_only_the_writer_catches_up() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    let partition = cluster
        .layout
        .partitions
        .iter()
        .find(|partition| !partition.replicas.contains(&FIRST))
        .unwrap()
        .clone();
    let &[near, _, far] = partition.replicas.as_slice() else { panic!("expected three replicas") };
    assert_eq!(cluster.layout.get_node(near).unwrap().region, "r0");
    cluster
        .faults
        .broken_links
        .extend(partition.replicas.iter().flat_map(|&peer| [(peer, far), (far, peer)]));
    let token = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap().token;
    cluster.run_until("the replica holds the commit", 30 * SECOND, |cluster| {
        cluster.get_process(far).unwrap().storage.get_vector(partition.id).covers(&token.vector)
    });
}

#[test]
fn a_replica_that_no_peer_supplies_gets_a_commit_that_only_a_mirrors_log_has() {
    let (mut cluster, mut history) = start_cluster(9, 3);
    let replica = NodeId(8);
    cluster
        .faults
        .broken_links
        .extend([6, 7].map(NodeId).into_iter().flat_map(|peer| [(peer, replica), (replica, peer)]));
    let token = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap().token;
    cluster.replace_disk(FIRST, MemoryFileSystem::default());
    cluster.start_node(FIRST);
    let partition = cluster.layout.list_node_partitions(replica).next().unwrap().id;
    cluster.run_until("the replica holds the commit", 30 * SECOND, |cluster| {
        cluster.get_process(replica).unwrap().storage.get_vector(partition).covers(&token.vector)
    });
}

#[test]
fn an_empty_or_old_disk_answers_only_after_catching_up() {
    for is_empty in [true, false] {
        let (mut cluster, mut history) = start_cluster(6, 3);
        let (victim, side) = (NodeId(2), cluster.list_region_nodes("r2"));
        cluster.run_for(SECOND);
        let old_disk = cluster.get_node(victim).disk.copy_durable_state();
        history.run_writes(&mut cluster, &[FIRST], BASKET, (100 * MILLISECOND, SECOND));
        history.check_convergence(&mut cluster);
        cluster.partition_nodes(&side);
        cluster.replace_disk(victim, if is_empty { MemoryFileSystem::default() } else { old_disk });
        cluster.start_node(victim);
        history.execute_write(&mut cluster, victim, &Cut::default()).unwrap();
        for _ in 0..100 {
            assert!(!cluster.get_view(victim).unwrap().is_ready());
            cluster.run_for(SECOND / 10);
        }
        assert_eq!(
            cluster.get_view(side[1]).unwrap().get_node_state(victim),
            NodeState::Recovering
        );
        history.check_convergence(&mut cluster);
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.get_view(FIRST).unwrap().get_node_state(victim), NodeState::Up);
    }
}

#[test]
fn a_full_restart_keeps_the_visible_state_and_the_clients_writes() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    let nodes = cluster.list_nodes();
    history.run_writes(&mut cluster, &nodes, Shape(2, 2000), (100 * MILLISECOND, 2 * SECOND));
    let cuts: Vec<_> = nodes.iter().map(|&node| choose_cut(&mut cluster, node).cut).collect();
    nodes.iter().for_each(|&node| cluster.crash_node(node));
    history.collect_outcomes(&mut cluster);
    cluster.remove_faults();
    for (&node, cut) in nodes.iter().zip(cuts) {
        assert!(choose_cut(&mut cluster, node).cut.vector.covers(&cut.vector));
    }
    cluster.crash_node(NodeId(5));
    let response = cluster.execute_request(FIRST, Request::FetchClientToken(get_client(NodeId(1))));
    let Ok(Response::ClientToken(answer)) = response else { panic!("expected a token") };
    let writes = history.writes.iter().filter(|write| write.node == NodeId(1));
    let mut receipts = writes.filter_map(|write| write.get_receipt());
    assert!(receipts.all(|receipt| answer.token.vector.contains_commit(receipt.id)));
    assert_eq!(answer.unanswered_nodes, [NodeId(5)]);
    history.check_convergence(&mut cluster);
}

#[test]
fn a_clients_last_write_outlives_its_log_file_and_a_restart() {
    let (mut cluster, mut history) = start_cluster(3, 1);
    let mirror = NodeId(1);
    let receipt = history.execute_write(&mut cluster, mirror, &Cut::default()).unwrap();
    history.run_writes(&mut cluster, &[FIRST], Shape(2, 2000), (100 * MILLISECOND, 5 * SECOND));
    cluster.crash_node(mirror);
    cluster.start_node(mirror);
    let clients = cluster.get_process(mirror).unwrap().protocol.get_client_table();
    assert_eq!(clients.get_token(get_client(mirror)), receipt.token);
}

#[test]
fn a_stale_node_does_not_omit_the_write_of_an_expired_client_silently() {
    let (mut cluster, mut history) = start_cluster(3, 3);
    let (writer, reader) = (NodeId(1), NodeId(2));
    let commit = history.execute_write(&mut cluster, writer, &Cut::default()).unwrap().id;
    // The reader stores the rows of the commit, and no frontier that has it.
    let storage = cluster.get_process(reader).unwrap().storage.clone();
    while !storage.list_replicas().iter().all(|(_, vector)| vector.contains_commit(commit)) {
        cluster.run_for(MILLISECOND);
    }
    cluster.get_node(reader).disk.set_sync_failing(true);
    let check_answer = |cluster: &mut Cluster| {
        let request = Request::FetchClientToken(get_client(writer));
        let response = cluster.execute_request(reader, request);
        let Ok(Response::ClientToken(answer)) = response else { panic!("expected a token") };
        let cut = cluster.get_view(reader).unwrap().choose_cut(&answer.token, 0).cut;
        let is_answered = !answer.unanswered_nodes.contains(&writer);
        assert!(!is_answered || cut.vector.contains_commit(commit), "the cut lacks {commit}");
        is_answered
    };
    // Commits without a client make the writer truncate its log.
    for key in 1000..1080 {
        commit_mutation(&mut cluster, FIRST, (build_insertion([key], 2000), Cut::default()));
        cluster.run_for(SECOND);
        check_answer(&mut cluster);
    }
    cluster.crash_node(writer);
    cluster.start_node(writer);
    cluster.run_for(5 * SECOND);
    check_answer(&mut cluster);
    cluster.remove_faults();
    cluster.run_for(30 * SECOND);
    assert!(check_answer(&mut cluster), "expected an answer of node {writer}");
}

#[test]
fn waiting_for_visibility_covers_every_reachable_node() {
    let (mut cluster, mut history) = start_cluster(9, 3);
    cluster.crash_node(NodeId(8));
    let vector = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap().token.vector;
    let request = Request::WaitUntilVisible { vector: vector.clone(), timeout: 10 * SECOND };
    cluster.execute_request(FIRST, request).unwrap();
    let nodes = list_other_nodes(&cluster, &[NodeId(8)]);
    wait_until_visible(&mut cluster, &nodes, &vector, Duration::ZERO);
}

#[test]
fn a_push_omits_what_the_previous_one_had_and_still_reaches_a_restarted_replica() {
    let (mut cluster, mut history) = start_cluster(3, 3);
    let mut token = Cut::default();
    for _ in 0..40 {
        cluster.crash_node(NodeId(1));
        cluster.start_node(NodeId(1));
        token = history.execute_write(&mut cluster, NodeId(1), &token).unwrap().token;
    }
    history.check_convergence(&mut cluster);
    cluster.run_for(30 * SECOND);
    let mut measure_push = |cluster: &mut Cluster| {
        cluster.traffic = Default::default();
        let vector = history.execute_write(cluster, FIRST, &token).unwrap().token.vector;
        cluster.run_for(SECOND / 2);
        assert!(cluster.get_view(NodeId(2)).unwrap().get_stable_cut().vector.covers(&vector));
        cluster.traffic.class_byte_counts[&Some(TrafficClass::Delta as u8)]
    };
    let first_size = measure_push(&mut cluster);
    assert!(measure_push(&mut cluster) < first_size * 2 / 3);
    cluster.crash_node(NodeId(2));
    cluster.start_node(NodeId(2));
    let sizes = [(); 3].map(|()| measure_push(&mut cluster));
    assert!(sizes[2] < first_size * 2 / 3, "{first_size}, {sizes:?}");
    assert_eq!(cluster.traffic.reconciliation_byte_count, 0);
    history.check_convergence(&mut cluster);
}

#[test]
fn a_log_answers_a_demand_through_a_proxy_while_all_replicas_of_the_set_are_down() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    // All other nodes are down before the write, so it has no mirror and no failed push.
    cluster.partition_nodes(&[FIRST]);
    cluster.run_for(30 * SECOND);
    let vector = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap().token.vector;
    cluster.faults.broken_links.retain(|link| link.0.max(link.1) >= NodeId(3));
    cluster.run_for(3 * SECOND);
    let partition = cluster.layout.list_node_partitions(NodeId(3)).next().unwrap().id;
    let request = Request::CatchUpToCut {
        partition,
        vector,
        timeout: 3 * SECOND,
        decision_timeout: 8 * SECOND,
    };
    cluster.execute_request(NodeId(3), request).unwrap();
}
