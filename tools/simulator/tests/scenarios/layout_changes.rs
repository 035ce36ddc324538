//! Nodes join, are drained, and are removed as dead.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rumordb_network::MAX_MESSAGE_SIZE;
use rumordb_replication::protocol::Lane;
use rumordb_replication::protocol::{Request, Response};
use rumordb_replication::worker::Role;
use rumordb_replication::{LayoutPhase, MemberRole};
use rumordb_simulator::cluster::{Cluster, FailureDetector};
use rumordb_simulator::history::{BASKET, History, LOAD, Shape, get_client};
use rumordb_simulator::node::{Damage, Options};
use rumordb_types::{Cut, NodeId, SqlResult, SqlState};

use crate::support::{FIRST, MILLISECOND, SECOND, choose_cut, list_other_nodes, start_cluster};

const WRITE_INTERVAL: Duration = Duration::from_millis(100);

fn get_phase(cluster: &Cluster, node: NodeId) -> LayoutPhase {
    cluster.get_view(node).unwrap().get_layout_state().phase
}

/// `LAYOUT_TEST_NODES=300` gives the figures of journal/design/layout-changes.md.
fn get_large_node_count() -> u16 {
    std::env::var("LAYOUT_TEST_NODES").map_or(30, |count| count.parse().unwrap())
}

fn list_ids(ids: Range<u16>) -> Vec<NodeId> {
    ids.map(NodeId).collect()
}

fn write_for_a_second(cluster: &mut Cluster, history: &mut History, nodes: &[NodeId]) {
    history.run_writes(cluster, nodes, BASKET, (WRITE_INTERVAL, SECOND));
}

/// Writes at every serving node until the layout is settled. Meanwhile each read must succeed, and
/// the rows that were stable at the start must always have three replicas.
fn run_until_settled(cluster: &mut Cluster, history: &mut History) {
    let (deadline, stable) =
        (cluster.now + 60 * SECOND, cluster.get_first_view().get_stable_cut().clone());
    while !cluster.is_layout_settled() {
        assert!(
            cluster.now < deadline,
            "the layout is {}",
            get_phase(cluster, cluster.list_nodes()[0])
        );
        let mut nodes = cluster.list_nodes();
        let list_replicas = |&node| cluster.get_process(node).unwrap().storage.list_replicas();
        let replicas: Vec<_> = nodes.iter().flat_map(list_replicas).collect();
        for (partition, _) in &replicas {
            let copies = replicas.iter().filter(|(other, vector)| {
                other.hash_range.contains(partition.hash_range.start())
                    && vector.covers(&stable.vector)
            });
            assert!(copies.count() >= 3, "partition {} lacks a copy", partition.id);
        }
        nodes.retain(|&node| cluster.get_view(node).unwrap().check_serving().is_ok());
        for &node in &nodes {
            assert!(cluster.get_view(node).unwrap().is_ready(), "node {node} is recovering");
            let plan = choose_cut(cluster, node);
            assert!(history.check_rows(cluster, &plan), "node {node} cannot read its cut");
        }
        history.run_writes(cluster, &nodes, BASKET, (WRITE_INTERVAL, WRITE_INTERVAL));
    }
}

/// Checks that the cluster converges to `nodes`, and that each stores exactly its partitions.
fn check_final_layout(cluster: &mut Cluster, history: &mut History, nodes: &[NodeId]) {
    history.check_convergence(cluster);
    cluster.run_for(2 * SECOND);
    assert_eq!(Vec::from_iter(cluster.layout.nodes.iter().map(|node| node.id)), nodes);
    for &node in nodes {
        let stored = cluster.get_process(node).unwrap().storage.list_replicas();
        let expected = cluster.layout.list_node_partitions(node).map(|partition| partition.id);
        assert!(stored.iter().map(|(partition, _)| partition.id).eq(expected), "node {node}");
    }
}

fn start_with_rows(node_count: u16) -> (Cluster, History) {
    let (mut cluster, mut history) = start_cluster(node_count, 3);
    write_for_a_second(&mut cluster, &mut history, &list_ids(0..node_count));
    cluster.run_for(SECOND);
    (cluster, history)
}

#[test]
fn a_cluster_grows_from_3_to_12_nodes_and_shrinks_to_6_under_writes() {
    let (mut cluster, mut history) = start_with_rows(3);
    cluster.add_nodes(FIRST, 9);
    run_until_settled(&mut cluster, &mut history);
    assert_eq!(cluster.layout.partitions.len(), 12);
    cluster.drain_nodes(FIRST, &list_ids(0..6)).unwrap();
    run_until_settled(&mut cluster, &mut history);
    // The commits of a drained node need neither its disk nor its process.
    for node in list_ids(0..6) {
        cluster.crash_node(node);
        cluster.get_node(node).disk = Arc::default();
    }
    history.check_durable_copies(&cluster, &[]);
    check_final_layout(&mut cluster, &mut history, &list_ids(6..12));
    assert_eq!(choose_cut(&mut cluster, NodeId(6)).notices, [""; 0]);
}

#[test]
fn three_nodes_grow_to_a_large_cluster_with_balanced_rows() {
    let (mut cluster, mut history) = start_cluster(3, 3);
    let node_count = get_large_node_count();
    history.run_writes(
        &mut cluster,
        &list_ids(0..3),
        Shape(10 * i64::from(node_count), 1),
        (WRITE_INTERVAL, SECOND),
    );
    history.check_convergence(&mut cluster);
    let start_time = cluster.now;
    cluster.add_nodes(FIRST, node_count - 3);
    cluster.run_until("the layout is settled", 60 * SECOND, Cluster::is_layout_settled);
    let duration = cluster.now - start_time;
    check_final_layout(&mut cluster, &mut history, &list_ids(0..node_count));
    let count_rows = |node| {
        let storage = &cluster.get_process(node).unwrap().storage;
        let partitions = cluster.layout.list_node_partitions(node);
        partitions.map(|partition| storage.count_rows(partition.id).unwrap()).sum::<u64>()
    };
    let row_counts = BTreeSet::from_iter(cluster.list_nodes().into_iter().map(count_rows));
    println!("{node_count} nodes after {duration:?}, with {row_counts:?} rows");
    let mean = 3 * 10 * history.writes.len() as u64;
    assert!(row_counts.iter().all(|row_count| row_count.abs_diff(mean) < mean / 7));
}

/// The gossip of another system grew with its restarts until it could not be sent.
#[test]
fn a_node_joins_after_every_node_has_restarted_three_times() {
    let options = Options { failure_detector: FailureDetector::Production, ..Options::default() };
    let node_count = get_large_node_count();
    let (mut cluster, mut history) =
        (Cluster::start_with_options(node_count, 3, 1, options), History::default());
    for _ in 0..3 {
        history.run_writes(&mut cluster, &list_ids(0..node_count), BASKET, (SECOND, SECOND));
        history.check_convergence(&mut cluster);
        for node in list_ids(0..node_count) {
            cluster.crash_node(node);
            cluster.start_node(node);
            cluster.run_for(5 * MILLISECOND);
        }
    }
    let added_node = cluster.add_nodes(FIRST, 1)[0];
    check_final_layout(&mut cluster, &mut history, &list_ids(0..node_count + 1));
    history.execute_write(&mut cluster, added_node, &Cut::default()).unwrap();
    println!("the largest message has {} bytes", cluster.traffic.max_message_size);
    assert!(cluster.traffic.max_message_size < MAX_MESSAGE_SIZE / 100);
}

#[test]
fn one_node_grows_to_three_copies() {
    let (mut cluster, mut history) = start_with_rows(1);
    cluster.add_nodes(FIRST, 2);
    check_final_layout(&mut cluster, &mut history, &list_ids(0..3));
    cluster.replace_disk(FIRST, Default::default());
    check_final_layout(&mut cluster, &mut history, &list_ids(0..3));
}

#[test]
fn copying_respects_the_rate_limit() {
    let mut options = Options::default();
    options.replication.reconciliation_bytes_per_second = 1 << 10;
    let (mut cluster, mut history) =
        (Cluster::start_with_options(1, 1, 1, options), History::default());
    history.run_writes(&mut cluster, &[FIRST], Shape(30_000, 1), (WRITE_INTERVAL, SECOND));
    history.check_convergence(&mut cluster);
    let storage = &cluster.get_process(FIRST).unwrap().storage;
    let kibibyte_count = storage.count_stored_bytes(cluster.layout.partitions[0].id) >> 10;
    assert!(kibibyte_count >= 5, "{kibibyte_count} KiB");
    cluster.add_nodes(FIRST, 1);
    cluster.run_for(SECOND * kibibyte_count as u32 / 2);
    assert_eq!(get_phase(&cluster, FIRST), LayoutPhase::Copying);
    check_final_layout(&mut cluster, &mut history, &list_ids(0..2));
}

#[test]
fn a_running_query_keeps_the_replicas_of_its_layout() {
    let (mut cluster, mut history) = start_with_rows(3);
    let plan = choose_cut(&mut cluster, FIRST);
    cluster.add_nodes(FIRST, 3);
    cluster.run_for(30 * SECOND);
    assert_eq!(get_phase(&cluster, FIRST), LayoutPhase::Switching);
    assert!(history.check_rows(&cluster, &plan));
    drop(plan);
    check_final_layout(&mut cluster, &mut history, &list_ids(0..6));
}

#[test]
fn changes_on_both_sides_of_a_partition_all_take_effect() {
    let (mut cluster, mut history) = start_with_rows(6);
    cluster.partition_nodes(&list_ids(0..3));
    cluster.drain_nodes(FIRST, &[NodeId(3), NodeId(4)]).unwrap();
    cluster.drain_nodes(NodeId(5), &[NodeId(1)]).unwrap();
    cluster.add_nodes(NodeId(5), 2);
    cluster.partition_nodes(&list_ids(0..3));
    history.run_writes(&mut cluster, &list_ids(0..6), BASKET, (SECOND, 20 * SECOND));
    check_final_layout(&mut cluster, &mut history, &[0, 2, 5, 6, 7].map(NodeId));
    assert!(history.writes.iter().all(|write| write.get_receipt().is_some()));
}

#[test]
fn concurrent_drains_never_leave_fewer_than_three_copies() {
    let (mut cluster, mut history) = start_with_rows(4);
    let error = cluster.drain_nodes(FIRST, &list_ids(2..4)).unwrap_err();
    assert_eq!(error.state, SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE);
    cluster.partition_nodes(&[FIRST]);
    cluster.drain_nodes(FIRST, &[NodeId(2)]).unwrap();
    cluster.drain_nodes(NodeId(1), &[NodeId(3)]).unwrap();
    cluster.remove_faults();
    cluster.run_for(30 * SECOND);
    assert_eq!(cluster.list_nodes(), list_ids(0..3));
    assert!(cluster.layout.partitions.iter().all(|partition| partition.replicas.len() == 3));
    cluster.add_nodes(FIRST, 1);
    run_until_settled(&mut cluster, &mut history);
    check_final_layout(&mut cluster, &mut history, &[0, 1, 4].map(NodeId));
}

/// The drained node is erased as soon as its removal is reported, so it cannot announce it again.
#[test]
fn a_removal_survives_the_disk_loss_of_the_first_node_that_reports_it() {
    let (mut cluster, mut history) = start_with_rows(4);
    let (drained_node, remaining_nodes) = (NodeId(3), list_ids(0..3));
    cluster.drain_nodes(FIRST, &[drained_node]).unwrap();
    let deadline = cluster.now + 60 * SECOND;
    let reporting_node = loop {
        let reports_removal = |node: &&NodeId| {
            let state = cluster.get_view(**node).unwrap().get_layout_state();
            state.members[&drained_node].role == MemberRole::Removed
        };
        if let Some(&node) = remaining_nodes.iter().find(reports_removal) {
            break node;
        }
        assert!(cluster.now < deadline, "expected the removal of node {drained_node} within 60 s");
        cluster.run_for(MILLISECOND / 20);
    };
    cluster.crash_node(drained_node);
    cluster.get_node(drained_node).disk = Arc::default();
    cluster.replace_disk(reporting_node, Default::default());
    cluster.start_node(reporting_node);
    check_final_layout(&mut cluster, &mut history, &remaining_nodes);
}

#[test]
fn a_drain_finishes_if_only_one_node_remains() {
    let (mut cluster, mut history) = start_with_rows(1);
    let added_nodes = cluster.add_nodes(FIRST, 1);
    cluster.drain_nodes(FIRST, &[FIRST]).unwrap();
    check_final_layout(&mut cluster, &mut history, &added_nodes);
    assert_eq!(cluster.list_nodes(), added_nodes);
}

#[test]
fn an_old_disk_does_not_drop_a_partition_that_has_moved_away_and_back() {
    let (mut cluster, mut history) = start_with_rows(3);
    let added_nodes = cluster.add_nodes(FIRST, 1);
    while get_phase(&cluster, FIRST) != LayoutPhase::Dropping {
        cluster.run_for(MILLISECOND);
    }
    assert_eq!(cluster.layout.list_node_partitions(FIRST).count(), 2);
    let old_disk = cluster.get_node(FIRST).disk.copy_durable_state();
    cluster.drain_nodes(FIRST, &added_nodes).unwrap();
    run_until_settled(&mut cluster, &mut history);
    history.check_convergence(&mut cluster);
    cluster.replace_disk(FIRST, old_disk);
    cluster.start_node(FIRST);
    for _ in 0..2000 {
        cluster.run_for(MILLISECOND);
        let replicas = cluster.get_process(FIRST).unwrap().storage.list_replicas();
        assert_eq!(replicas.iter().filter(|(_, vector)| !vector.is_empty()).count(), 3);
    }
    check_final_layout(&mut cluster, &mut history, &list_ids(0..3));
}

#[test]
fn writes_at_an_isolated_node_with_the_disk_of_an_earlier_layout_survive() {
    let (mut cluster, mut history) = start_with_rows(6);
    let old_disk = cluster.get_node(FIRST).disk.copy_durable_state();
    cluster.add_nodes(FIRST, 6);
    cluster.drain_nodes(FIRST, &list_ids(1..6)).unwrap();
    history.check_convergence(&mut cluster);
    list_ids(1..6).into_iter().for_each(|node| cluster.crash_node(node));
    cluster.replace_disk(FIRST, old_disk);
    cluster.partition_nodes(&[FIRST]);
    cluster.start_node(FIRST);
    history.run_writes(&mut cluster, &[FIRST], BASKET, (SECOND, 10 * SECOND));
    check_final_layout(&mut cluster, &mut history, &[0, 6, 7, 8, 9, 10, 11].map(NodeId));
    assert!(cluster.seals.is_empty());
}

#[test]
fn a_node_with_a_damaged_layout_file_keeps_its_replicas() {
    let (mut cluster, mut history) = start_with_rows(3);
    cluster.add_nodes(FIRST, 3);
    history.check_convergence(&mut cluster);
    let expected = cluster.get_process(FIRST).unwrap().storage.list_replicas();
    cluster.crash_node(FIRST);
    cluster.get_node(FIRST).damage_file("layout".as_ref(), Damage::InvertByte(9));
    cluster.partition_nodes(&[FIRST]);
    cluster.start_node(FIRST);
    cluster.run_for(20 * SECOND);
    assert!(cluster.get_process(FIRST).unwrap().storage.list_replicas().ends_with(&expected));
    check_final_layout(&mut cluster, &mut history, &list_ids(0..6));
}

#[test]
fn removing_a_dead_node_seals_its_log_and_lets_the_others_truncate_theirs() {
    let (mut cluster, mut history) = start_with_rows(6);
    cluster.partition_nodes(&[FIRST]);
    let lost = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    // Two replicas of the same partitions, so no later commit gets two copies of them.
    let (dead_nodes, survivor) = (list_ids(0..2), NodeId(4));
    dead_nodes.iter().for_each(|&node| cluster.crash_node(node));
    let dependent = history.execute_write(&mut cluster, survivor, &lost.token).unwrap();
    history.run_writes(&mut cluster, &[survivor], LOAD, (10 * SECOND, 30 * SECOND));
    assert!(!choose_cut(&mut cluster, survivor).cut.vector.contains_commit(dependent.id));
    let blocked_log_size = cluster.get_node(survivor).compute_log_size();

    cluster.remove_dead_nodes(survivor, &dead_nodes).unwrap();
    check_final_layout(&mut cluster, &mut history, &list_ids(2..6));
    assert!(cluster.seals.is_void(lost.id));
    cluster.run_for(5 * SECOND);
    assert!(cluster.get_node(survivor).compute_log_size() < blocked_log_size / 4);
    assert_eq!(choose_cut(&mut cluster, survivor).notices, [""; 0]);
}

#[test]
fn a_dead_node_counts_as_unanswered_until_its_mirrored_commits_are_visible() {
    let (mut cluster, mut history) = start_with_rows(6);
    let dead_node = NodeId(4);
    write_for_a_second(&mut cluster, &mut history, &[dead_node]);
    // Only the mirror in its own region gets the commit, and that one is then paused.
    cluster.partition_nodes(&[dead_node, NodeId(1)]);
    let commit = history.execute_write(&mut cluster, dead_node, &Cut::default()).unwrap().id;
    cluster.crash_node(dead_node);
    cluster.pause_node(NodeId(1), 10 * SECOND);
    cluster.faults = Default::default();
    cluster.run_for(3 * SECOND);
    cluster.remove_dead_nodes(FIRST, &[dead_node]).unwrap();
    let mut unanswered_count = 0;
    while !choose_cut(&mut cluster, FIRST).cut.vector.contains_commit(commit) {
        let response =
            cluster.execute_request(FIRST, Request::FetchClientToken(get_client(dead_node)));
        let Ok(Response::ClientToken(answer)) = response else { panic!("expected a token") };
        assert!(answer.unanswered_nodes.contains(&dead_node) && cluster.now < 60 * SECOND);
        unanswered_count += 1;
        cluster.run_for(WRITE_INTERVAL);
    }
    assert!(unanswered_count > 0);
}

#[test]
fn a_dead_node_that_returns_acknowledges_no_write() {
    let (mut cluster, mut history) = start_with_rows(4);
    let (dead_node, survivors) = (NodeId(3), list_ids(0..3));
    assert!(
        cluster.remove_dead_nodes(FIRST, &[dead_node]).unwrap_err().message.contains("it is up")
    );
    cluster.crash_node(dead_node);
    cluster.run_for(5 * SECOND);
    cluster.remove_dead_nodes(FIRST, &[dead_node]).unwrap();
    check_final_layout(&mut cluster, &mut history, &survivors);
    for _ in 0..2 {
        cluster.start_node(dead_node);
        let error = history.execute_write(&mut cluster, dead_node, &Cut::default()).unwrap_err();
        assert_eq!(error.message, "node n3 was removed from the cluster");
        write_for_a_second(&mut cluster, &mut history, &survivors);
        assert!(!cluster.get_view(dead_node).unwrap().is_ready());
        cluster.crash_node(dead_node);
    }
    check_final_layout(&mut cluster, &mut history, &survivors);
}

#[test]
fn a_dead_node_that_restarts_in_isolation_loses_no_write() {
    let (mut cluster, mut history) = start_with_rows(4);
    let mirrored = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    cluster.partition_nodes(&[FIRST]);
    cluster.replace_disk(FIRST, Default::default());
    cluster.run_for(5 * SECOND);
    cluster.remove_dead_nodes(NodeId(1), &[FIRST]).unwrap();
    cluster.start_node(FIRST);
    let unmirrored = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    check_final_layout(&mut cluster, &mut history, &list_ids(1..4));
    let stable = &cluster.get_first_view().get_stable_cut().vector;
    assert!(stable.contains_commit(mirrored.id) && stable.contains_commit(unmirrored.id));
}

#[test]
fn a_removal_as_dead_needs_a_majority_and_another_replica() {
    let (mut cluster, _) = start_with_rows(9);
    cluster.partition_nodes(&list_ids(0..3));
    cluster.run_for(5 * SECOND);
    for (node, dead_nodes, expected) in [(0, 3..4, "no majority"), (3, 0..3, "last replica")] {
        let error = cluster.remove_dead_nodes(NodeId(node), &list_ids(dead_nodes)).unwrap_err();
        assert!(error.message.contains(expected), "{error}");
    }
}

#[test]
fn a_node_that_dies_in_any_phase_can_be_removed() {
    use LayoutPhase::*;
    for phase in [Copying, Duplicating, Synchronizing, Switching, Dropping] {
        for dead_node in [1, 4].map(NodeId) {
            let (mut cluster, mut history) = start_with_rows(3);
            cluster.add_nodes(FIRST, 3);
            while get_phase(&cluster, dead_node) != phase {
                history.run_writes(&mut cluster, &[FIRST], BASKET, (5 * MILLISECOND, MILLISECOND));
            }
            cluster.crash_node(dead_node);
            history.run_writes(&mut cluster, &[FIRST], BASKET, (SECOND, 5 * SECOND));
            cluster.remove_dead_nodes(FIRST, &[dead_node]).unwrap();
            let survivors = list_other_nodes(&cluster, &[dead_node]);
            check_final_layout(&mut cluster, &mut history, &survivors);
        }
    }
}

#[test]
fn a_node_that_never_starts_can_be_removed() {
    let (mut cluster, mut history) = start_with_rows(3);
    let added_nodes = cluster.add_nodes(FIRST, 3);
    added_nodes.iter().for_each(|&node| cluster.crash_node(node));
    cluster.run_for(5 * SECOND);
    cluster.remove_dead_nodes(FIRST, &added_nodes).unwrap();
    check_final_layout(&mut cluster, &mut history, &list_ids(0..3));
    assert_eq!(cluster.layout.partitions.len(), 3);
}

#[test]
fn an_old_replica_stays_while_its_new_owner_cannot_refill_a_lost_disk() {
    let (mut cluster, mut history) = start_with_rows(3);
    let (stable, added) = (cluster.get_first_view().get_stable_cut().vector.clone(), NodeId(3));
    // A running query keeps the change in the phase before the old replicas are dropped.
    let plan = choose_cut(&mut cluster, FIRST);
    cluster.add_nodes(FIRST, 1);
    cluster.run_for(10 * SECOND);
    assert_eq!(get_phase(&cluster, FIRST), LayoutPhase::Switching);
    cluster.worker_delays.insert((Lane::Bulk, Role::Supply), 40 * SECOND);
    cluster.replace_disk(added, Default::default());
    cluster.start_node(added);
    drop(plan);
    cluster.run_for(20 * SECOND);
    assert_eq!(get_phase(&cluster, FIRST), LayoutPhase::Dropping);
    for node in list_ids(0..3) {
        let replicas = cluster.get_process(node).unwrap().storage.list_replicas();
        assert_eq!(replicas.iter().filter(|(_, vector)| vector.covers(&stable)).count(), 3);
    }
    cluster.worker_delays.clear();
    check_final_layout(&mut cluster, &mut history, &list_ids(0..4));
}

/// No replica of the split layout contains the hash range of the old one, so none can refill it.
#[test]
fn a_split_finishes_after_the_only_old_replica_is_lost_while_switching() {
    for (idle_time, is_drained) in
        [(2 * SECOND, false), (Duration::ZERO, false), (Duration::ZERO, true)]
    {
        let (mut cluster, mut history) = start_with_rows(1);
        let plan = choose_cut(&mut cluster, FIRST);
        if is_drained {
            cluster.add_nodes(FIRST, 2);
            cluster.drain_nodes(FIRST, &[FIRST]).unwrap();
        } else {
            cluster.add_nodes(FIRST, 1);
        }
        let target_nodes = list_ids(if is_drained { 1..3 } else { 0..2 });
        cluster.run_for(10 * SECOND);
        assert_eq!(get_phase(&cluster, FIRST), LayoutPhase::Switching);
        history.run_writes(&mut cluster, &target_nodes, BASKET, (WRITE_INTERVAL, 3 * SECOND));
        history.execute_write(&mut cluster, target_nodes[0], &Cut::default()).unwrap();
        cluster.run_for(idle_time);
        cluster.replace_disk(FIRST, Default::default());
        cluster.start_node(FIRST);
        drop(plan);
        write_for_a_second(&mut cluster, &mut history, &target_nodes);
        check_final_layout(&mut cluster, &mut history, &target_nodes);
    }
}

#[test]
fn an_isolated_old_disk_has_a_notice_for_a_node_that_was_drained_since() {
    let (mut cluster, mut history) = start_with_rows(4);
    let (drained, remaining) = (NodeId(1), [0, 2, 3].map(NodeId));
    let old_disk = cluster.get_node(FIRST).disk.copy_torn_state(|| true);
    write_for_a_second(&mut cluster, &mut history, &[drained]);
    cluster.drain_nodes(FIRST, &[drained]).unwrap();
    check_final_layout(&mut cluster, &mut history, &remaining);
    cluster.mark_as_removed(drained);
    cluster.crash_node(drained);
    cluster.run_for(10 * SECOND);
    cluster.partition_nodes(&[FIRST]);
    cluster.replace_disk(FIRST, old_disk);
    cluster.start_node(FIRST);
    cluster.run_until("the node is ready", 10 * SECOND, Cluster::is_ready);
    assert!(history.check_notices(&cluster, FIRST));
    check_final_layout(&mut cluster, &mut history, &remaining);
}

/// A running query keeps the first change in a phase in which a further drain changes only a role.
#[test]
fn a_drain_reaches_all_nodes_of_an_idle_cluster_at_once() {
    let (mut cluster, _) = start_with_rows(12);
    let _plan = choose_cut(&mut cluster, FIRST);
    cluster.drain_nodes(FIRST, &[NodeId(5)]).unwrap();
    cluster.run_for(20 * SECOND);
    assert_eq!(get_phase(&cluster, FIRST), LayoutPhase::Switching);
    for drained in list_ids(6..12) {
        cluster.drain_nodes(FIRST, &[drained]).unwrap();
        cluster.run_until("all nodes know of the drain", SECOND, |cluster| {
            cluster.list_nodes().into_iter().all(|node| {
                let members = &cluster.get_view(node).unwrap().get_layout_state().members;
                members[&drained].role > MemberRole::Active
            })
        });
        cluster.run_for(20 * SECOND + 300 * MILLISECOND);
    }
}

/// Pulls are slow, so the new replica lacks the first rows and those that are written while it copies.
#[test]
fn no_phase_ends_before_the_new_replica_holds_the_earlier_commits() {
    let (mut cluster, mut history) = start_with_rows(1);
    for lane in [Lane::Live, Lane::Bulk] {
        cluster.worker_delays.insert((lane, Role::Supply), 3 * SECOND);
    }
    let mut required = history.build_acknowledged_vector();
    let added = cluster.add_nodes(FIRST, 1)[0];
    for (end_phase, has_writes) in
        [(LayoutPhase::Duplicating, true), (LayoutPhase::Switching, false)]
    {
        while get_phase(&cluster, FIRST) < end_phase {
            assert!(cluster.now < 120 * SECOND, "the layout is not {end_phase}");
            if has_writes {
                history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
            }
            cluster.run_for(if has_writes { 10 * MILLISECOND } else { MILLISECOND });
        }
        let replicas = cluster.get_process(added).unwrap().storage.list_replicas();
        assert!(!replicas.is_empty());
        assert!(replicas.iter().all(|(_, vector)| vector.covers(&required)), "{end_phase}");
        required = cluster.get_first_view().get_stable_cut().vector.clone();
    }
    cluster.worker_delays.clear();
    check_final_layout(&mut cluster, &mut history, &list_ids(0..2));
}

#[test]
fn a_draining_node_keeps_the_replicas_in_the_plans_of_statements_that_it_has_begun() {
    let (mut cluster, history) = start_with_rows(4);
    let drained = NodeId(3);
    cluster.drain_nodes(FIRST, &[drained]).unwrap();
    cluster.run_until("the node stops serving", 60 * SECOND, |cluster| {
        cluster.get_view(drained).unwrap().check_serving().is_err()
    });
    let plan = cluster.get_view(drained).unwrap().choose_stable_cut(&Cut::default());
    assert!(plan.replicas.iter().all(|nodes| !nodes.is_empty()));
    assert!(history.check_rows(&cluster, &plan));
}

#[test]
fn an_isolated_old_disk_has_a_notice_for_a_region_that_was_added_and_removed_since() {
    let (mut cluster, mut history) = start_with_rows(2);
    let old_disk = cluster.get_node(FIRST).disk.copy_torn_state(|| true);
    let added = cluster.add_nodes(FIRST, 1)[0];
    check_final_layout(&mut cluster, &mut history, &list_ids(0..3));
    write_for_a_second(&mut cluster, &mut history, &[added]);
    history.check_convergence(&mut cluster);
    cluster.crash_node(added);
    cluster.run_for(10 * SECOND);
    cluster.remove_dead_nodes(FIRST, &[added]).unwrap();
    check_final_layout(&mut cluster, &mut history, &list_ids(0..2));
    cluster.mark_as_removed(added);
    cluster.partition_nodes(&[FIRST]);
    cluster.replace_disk(FIRST, old_disk);
    cluster.start_node(FIRST);
    cluster.run_for(10 * SECOND);
    assert!(history.check_notices(&cluster, FIRST));
}

/// Node 2 misses `replicated_count` commits that the logs release. Node 0 then makes one that only it stores.
fn remove_replicas_beside_a_lagging_one(replicated_count: usize) -> SqlResult<()> {
    let (mut cluster, mut history) = start_cluster(6, 3);
    cluster.crash_node(NodeId(2));
    for _ in 0..replicated_count {
        history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    }
    cluster.run_for(10 * SECOND);
    cluster.crash_node(NodeId(1));
    history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    cluster.run_for(10 * SECOND);
    cluster.crash_node(FIRST);
    cluster.start_node(NodeId(2));
    cluster.run_for(5 * SECOND);
    // Node 2 has never seen the replicated commits as such.
    cluster.remove_dead_nodes(NodeId(2), &[FIRST, NodeId(1)])
}

#[test]
fn a_dead_removal_gives_up_only_unreplicated_commits() {
    assert_eq!(remove_replicas_beside_a_lagging_one(0), Ok(()));
    assert!(remove_replicas_beside_a_lagging_one(3).unwrap_err().message.contains("last replica"));
}

#[test]
fn a_node_that_was_added_and_never_started_causes_no_notice() {
    let (mut cluster, _) = start_cluster(3, 3);
    let (_, request) = cluster.provision_nodes(1);
    cluster.execute_request(FIRST, Request::ChangeLayout(request)).unwrap();
    cluster.run_for(60 * SECOND);
    let plan = choose_cut(&mut cluster, FIRST);
    assert_eq!(plan.notices, [""; 0]);
    assert!(plan.completeness.compute_staleness().unwrap() < 17 * SECOND);
}
