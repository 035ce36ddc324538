//! Nodes that are down for long are suspended, and return.

use std::collections::BTreeSet;
use std::time::Duration;

use rumordb_replication::protocol::{Lane, Request};
use rumordb_replication::worker::Role;
use rumordb_replication::{LayoutPhase, LayoutRequest, LayoutState};
use rumordb_simulator::cluster::{Cluster, FailureDetector, list_names};
use rumordb_simulator::history::{BASKET, History};
use rumordb_simulator::node::Options;
use rumordb_types::{Cut, NodeId};

use crate::support::{FIRST, MILLISECOND, SECOND, choose_cut, list_other_nodes};

const TIMEOUT: Duration = Duration::from_secs(30);
const ABSENT_NODE: NodeId = NodeId(5);

fn start_cluster(node_count: u16) -> (Cluster, History) {
    let mut options =
        Options { failure_detector: FailureDetector::Production, ..Options::default() };
    options.replication.suspension_timeout = TIMEOUT;
    let (mut cluster, mut history) =
        (Cluster::start_with_options(node_count, 3, 1, options), History::default());
    let nodes = cluster.list_nodes();
    write_baskets(&mut cluster, &mut history, &nodes, 2 * SECOND);
    cluster.run_for(2 * SECOND);
    (cluster, history)
}

fn write_baskets(
    cluster: &mut Cluster,
    history: &mut History,
    nodes: &[NodeId],
    duration: Duration,
) {
    history.run_writes(cluster, nodes, BASKET, (500 * MILLISECOND, duration));
}

fn get_state(cluster: &Cluster, node: NodeId) -> &LayoutState {
    cluster.get_view(node).unwrap().get_layout_state()
}

fn list_replica_sets(cluster: &Cluster) -> Vec<BTreeSet<NodeId>> {
    let partitions = cluster.layout.partitions.iter();
    partitions.map(|partition| partition.replicas.iter().copied().collect()).collect()
}

fn suspend_nodes(cluster: &mut Cluster, coordinator: NodeId, nodes: &[NodeId]) {
    let request = Request::ChangeLayout(LayoutRequest::SuspendNodes(list_names(nodes)));
    cluster.execute_request(coordinator, request).unwrap();
}

fn wait_for_rebuild(cluster: &mut Cluster, absent_nodes: &[NodeId], timeout: Duration) {
    let others = list_other_nodes(cluster, absent_nodes);
    cluster.run_until("the replicas are rebuilt", timeout, |cluster| {
        others.iter().map(|&node| get_state(cluster, node)).all(|state| {
            state.is_settled()
                && absent_nodes.iter().all(|&node| state.current.get_node(node).is_none())
        })
    });
}

#[test]
fn a_stopped_node_is_suspended_after_the_timeout_and_returns_without_a_copy() {
    let (mut cluster, mut history) = start_cluster(30);
    let first_sets = list_replica_sets(&cluster);
    cluster.crash_node(ABSENT_NODE);
    cluster.run_for(TIMEOUT);
    assert!(!get_state(&cluster, FIRST).is_suspended(ABSENT_NODE));
    wait_for_rebuild(&mut cluster, &[ABSENT_NODE], 20 * SECOND);
    assert!(cluster.is_held_everywhere(&history.build_acknowledged_vector()));

    cluster.traffic = Default::default();
    history.check_convergence(&mut cluster);
    assert_eq!(list_replica_sets(&cluster), first_sets);
    assert_eq!(cluster.traffic.fetched_delta_count, 0);
}

#[test]
fn a_failed_link_a_region_cut_and_its_gradual_heal_suspend_nobody() {
    let (mut cluster, mut history) = start_cluster(6);
    cluster.faults.broken_links.extend([(FIRST, ABSENT_NODE), (ABSENT_NODE, FIRST)]);
    cluster.run_for(3 * TIMEOUT);
    cluster.partition_nodes(&cluster.list_region_nodes("r2"));
    cluster.run_for(3 * TIMEOUT);
    cluster.faults.broken_links.clear();
    cluster.partition_nodes(&[ABSENT_NODE]);
    cluster.run_for(TIMEOUT - SECOND);
    history.check_convergence(&mut cluster);
    assert_eq!(cluster.layout.version, 1);
}

#[test]
fn a_node_returns_with_its_writes_in_each_phase() {
    use LayoutPhase::*;
    for phase in [Copying, Duplicating, Synchronizing, Switching, Dropping, Stable] {
        let (mut cluster, mut history) = start_cluster(6);
        cluster.partition_nodes(&[ABSENT_NODE]);
        write_baskets(&mut cluster, &mut history, &[FIRST, ABSENT_NODE], 6 * SECOND);
        cluster.worker_delays.insert((Lane::Live, Role::Layout), 3 * SECOND);
        suspend_nodes(&mut cluster, FIRST, &[ABSENT_NODE]);
        cluster.run_until("the phase is reached", 120 * SECOND, |cluster| {
            let state = get_state(cluster, FIRST);
            state.phase == phase && (phase != Stable || state.is_settled())
        });
        cluster.faults.broken_links.clear();
        while !cluster.is_layout_settled() {
            assert!(cluster.now < 400 * SECOND, "the change does not end after {phase}");
            for node in list_other_nodes(&cluster, &[ABSENT_NODE]) {
                assert!(cluster.get_view(node).unwrap().is_ready(), "node {node} in {phase}");
                let plan = choose_cut(&mut cluster, node);
                assert!(history.check_rows(&cluster, &plan), "node {node} in {phase}");
            }
            history.execute_write(&mut cluster, ABSENT_NODE, &Cut::default()).unwrap();
            cluster.run_for(200 * MILLISECOND);
        }
        cluster.worker_delays.clear();
        history.check_convergence(&mut cluster);
        assert!(cluster.seals.is_empty());
    }
}

/// The returning node writes to the old layout alone until it has stored the state.
#[test]
fn new_replicas_do_not_count_as_holding_the_writes_of_a_returning_node() {
    let (mut cluster, mut history) = start_cluster(6);
    cluster.partition_nodes(&[ABSENT_NODE]);
    cluster.run_for(6 * SECOND);
    cluster.worker_delays.insert((Lane::Live, Role::Layout), 3 * SECOND);
    suspend_nodes(&mut cluster, FIRST, &[ABSENT_NODE]);
    cluster.run_until("the phase is reached", 120 * SECOND, |cluster| {
        get_state(cluster, FIRST).phase == LayoutPhase::Synchronizing
    });
    let target = get_state(&cluster, FIRST).target.clone().unwrap();
    cluster.worker_delays.insert((Lane::Bulk, Role::Supply), 10 * SECOND);
    cluster.faults.broken_links.clear();
    cluster.run_for(SECOND);
    let commit = history.execute_write(&mut cluster, ABSENT_NODE, &Cut::default()).unwrap().id;
    cluster.run_until("the commit is stable", 60 * SECOND, |cluster| {
        cluster.get_view(FIRST).unwrap().get_stable_cut().vector.contains_commit(commit)
    });
    for partition in &target.partitions {
        for &node in &partition.replicas {
            let vector = cluster.get_process(node).unwrap().storage.get_vector(partition.id);
            assert!(vector.contains_commit(commit), "partition {} at node {node}", partition.id);
        }
    }
}

/// The change waits for those commits, and names the suspended nodes that have them.
#[test]
fn suspended_nodes_return_with_the_only_copies_of_their_commits() {
    let (mut cluster, mut history) = start_cluster(3);
    cluster.add_nodes(FIRST, 6);
    history.check_convergence(&mut cluster);
    let partition = cluster.layout.partitions[0].clone();
    let absent_nodes = &partition.replicas[..2];
    let coordinator = partition.replicas[2];
    cluster.crash_node(coordinator);
    cluster.run_for(6 * SECOND);
    write_baskets(&mut cluster, &mut history, absent_nodes, 2 * SECOND);
    cluster.run_for(2 * SECOND);
    absent_nodes.iter().for_each(|&node| cluster.crash_node(node));
    cluster.start_node(coordinator);
    cluster.run_for(8 * SECOND);
    suspend_nodes(&mut cluster, coordinator, absent_nodes);
    cluster.run_for(20 * SECOND);
    let view = cluster.get_view(coordinator).unwrap();
    assert_eq!(view.get_layout_state().phase, LayoutPhase::Copying);
    assert!(absent_nodes.iter().all(|&node| view.is_awaited(node)));
    history.check_convergence(&mut cluster);
    assert!(cluster.seals.is_empty());
}

/// The commit of the dead node depends on one that only the suspended node has.
#[test]
fn a_dead_node_is_removed_beside_a_suspended_one_and_its_commit_survives() {
    let (mut cluster, mut history) = start_cluster(9);
    let dead_node = NodeId(4);
    cluster.partition_nodes(&[ABSENT_NODE]);
    wait_for_rebuild(&mut cluster, &[ABSENT_NODE], 2 * TIMEOUT);
    let token = history.execute_write(&mut cluster, ABSENT_NODE, &Cut::default()).unwrap().token;
    let commit = history.execute_write(&mut cluster, dead_node, &token).unwrap().id;
    cluster.crash_node(dead_node);
    cluster.run_for(6 * SECOND);
    cluster.remove_dead_nodes(FIRST, &[dead_node]).unwrap();
    wait_for_rebuild(&mut cluster, &[ABSENT_NODE, dead_node], 60 * SECOND);
    history.check_convergence(&mut cluster);
    assert!(cluster.get_view(FIRST).unwrap().get_stable_cut().vector.contains_commit(commit));
}

/// The suspended node has no replica in the layout, but may still answer queries.
#[test]
fn a_commit_is_not_on_every_node_while_one_is_suspended() {
    let (mut cluster, mut history) = start_cluster(6);
    cluster.partition_nodes(&[ABSENT_NODE]);
    wait_for_rebuild(&mut cluster, &[ABSENT_NODE], 2 * TIMEOUT);
    let receipt = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    cluster.run_for(10 * SECOND);
    let view = cluster.get_view(FIRST).unwrap();
    assert!(view.get_stable_cut().vector.contains_commit(receipt.id));
    assert!(!view.is_on_every_node(receipt.id));
    history.check_convergence(&mut cluster);
    cluster.run_for(2 * SECOND);
    assert!(cluster.get_view(FIRST).unwrap().is_on_every_node(receipt.id));
}
