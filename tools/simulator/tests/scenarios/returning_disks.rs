//! Nodes return with a disk that the cluster has given up, or with an old copy of their disk.

use rumordb_replication::CommitReceipt;
use rumordb_replication::protocol::Lane;
use rumordb_replication::worker::Role;
use rumordb_simulator::cluster::Cluster;
use rumordb_simulator::history::{BASKET, History, LOAD, Shape};
use rumordb_types::{Cut, NodeId};

use crate::support::{
    FIRST, MILLISECOND, SECOND, choose_cut, create_table, get_catalog, start_cluster,
    start_with_failure_detector, wait_until_visible,
};

const DEAD_NODE: NodeId = NodeId(3);
const LANES: [Lane; 2] = [Lane::Live, Lane::Bulk];

fn start_with_isolated_nodes(isolated_nodes: &[NodeId], seed: u64) -> (Cluster, History) {
    let (mut cluster, mut history) = start_with_failure_detector(6, seed);
    let nodes = cluster.list_nodes();
    history.run_writes(&mut cluster, &nodes, BASKET, (100 * MILLISECOND, SECOND));
    cluster.run_for(SECOND);
    cluster.partition_nodes(isolated_nodes);
    (cluster, history)
}

/// Commits a chain of dependent transactions at `node`, each of which also increments a register.
fn write_increments(
    (cluster, history): (&mut Cluster, &mut History),
    node: NodeId,
    shapes: &[Shape],
) -> Vec<CommitReceipt> {
    let mut token = Cut::default();
    let commit_shape = |&shape| {
        let index = history.start_transaction(cluster, node, &token, shape, (Some(0), Vec::new()));
        let receipt = history.wait_for_outcome(cluster, index).unwrap();
        token = receipt.token.clone();
        receipt
    };
    shapes.iter().map(commit_shape).collect()
}

fn remove_as_dead(cluster: &mut Cluster, dead_nodes: &[NodeId]) {
    cluster.run_for(8 * SECOND);
    cluster.remove_dead_nodes(NodeId(1), dead_nodes).unwrap();
    cluster.run_for(SECOND);
    cluster.run_until("the layout is settled", 60 * SECOND, Cluster::is_layout_settled);
}

fn check_all_commits_are_visible(cluster: &mut Cluster, history: &mut History) {
    let (nodes, acknowledged) = (cluster.list_nodes(), history.build_acknowledged_vector());
    wait_until_visible(cluster, &nodes, &acknowledged, 60 * SECOND);
    history.check_convergence(cluster);
    assert!(cluster.seals.is_empty(), "{:?}", cluster.seals);
}

#[test]
fn commits_of_a_dead_node_apply_once_whenever_either_side_of_the_import_crashes() {
    for (seed, crashing_node) in (0..12).zip([DEAD_NODE, FIRST].into_iter().cycle()) {
        let (mut cluster, mut history) = start_with_isolated_nodes(&[DEAD_NODE], seed);
        let shapes = [BASKET, LOAD, BASKET, LOAD, BASKET];
        write_increments((&mut cluster, &mut history), DEAD_NODE, &shapes);
        remove_as_dead(&mut cluster, &[DEAD_NODE]);
        cluster.remove_faults();
        for _ in 0..2 {
            cluster.run_for(300 * MILLISECOND * seed as u32);
            cluster.crash_node(crashing_node);
            cluster.start_node(crashing_node);
        }
        check_all_commits_are_visible(&mut cluster, &mut history);
    }
}

#[test]
fn a_dead_mirror_returns_the_commits_and_the_ddl_of_a_destroyed_node() {
    let region = [FIRST, DEAD_NODE];
    let (mut cluster, mut history) = start_with_isolated_nodes(&region, 1);
    write_increments((&mut cluster, &mut history), FIRST, &[BASKET; 3]);
    create_table(&mut cluster, FIRST, "orders", "id");
    region.iter().for_each(|&node| cluster.crash_node(node));
    remove_as_dead(&mut cluster, &region);
    cluster.remove_faults();
    cluster.start_node(DEAD_NODE);
    check_all_commits_are_visible(&mut cluster, &mut history);
    assert!(get_catalog(&cluster, NodeId(5)).find_table("orders").is_some());
}

#[test]
fn a_dead_mirror_that_returns_after_the_seal_leaves_no_void_commit_in_a_log() {
    let region = [FIRST, DEAD_NODE];
    let (mut cluster, mut history) = start_with_isolated_nodes(&region, 1);
    cluster.run_for(8 * SECOND);
    // The delay keeps the commit out of all replicas.
    cluster.worker_delays.insert((Lane::Live, Role::Read), 60 * SECOND);
    let void = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    region.iter().for_each(|&node| cluster.crash_node(node));
    cluster.worker_delays.clear();
    history.execute_write(&mut cluster, NodeId(1), &void.token).unwrap();
    remove_as_dead(&mut cluster, &region);
    cluster
        .run_until("the origin is sealed", 30 * SECOND, |cluster| cluster.seals.is_void(void.id));

    cluster.remove_faults();
    cluster.start_node(DEAD_NODE);
    let nodes = cluster.list_nodes();
    cluster.run_for(20 * SECOND);
    for node in nodes {
        let plan = choose_cut(&mut cluster, node);
        assert!(plan.cut.vector.contains_commit(void.id) && history.check_rows(&cluster, &plan));
    }
}

/// The slow replica keeps the returned commit out of the stable frontier.
#[test]
fn a_raised_seal_adds_no_dependency_to_an_open_origin() {
    let (mut cluster, mut history) = start_with_isolated_nodes(&[DEAD_NODE], 1);
    let void = history.execute_write(&mut cluster, DEAD_NODE, &Cut::default()).unwrap();
    history.execute_write(&mut cluster, FIRST, &void.token).unwrap();
    remove_as_dead(&mut cluster, &[DEAD_NODE]);
    let is_void = |cluster: &Cluster| cluster.get_view(FIRST).unwrap().get_seals().is_void(void.id);
    cluster.run_until("the origin is sealed", 30 * SECOND, is_void);
    cluster.run_for(5 * SECOND);
    history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();

    cluster.remove_faults();
    cluster.get_node(NodeId(5)).disk_delay = 3 * SECOND;
    cluster.run_until("the seal is raised", 30 * SECOND, |cluster| !is_void(cluster));
    assert!(!cluster.get_view(FIRST).unwrap().get_stable_cut().vector.contains_commit(void.id));
    let other = history.execute_write(&mut cluster, NodeId(1), &Cut::default()).unwrap();
    let receipt = history.execute_write(&mut cluster, FIRST, &other.token).unwrap();
    assert!(!receipt.token.vector.contains_commit(void.id));
    history.check_convergence(&mut cluster);
}

#[test]
fn void_commits_of_a_dead_node_apply_when_it_returns() {
    let (mut cluster, mut history) = start_with_isolated_nodes(&[DEAD_NODE], 1);
    let void = history.execute_write(&mut cluster, DEAD_NODE, &Cut::default()).unwrap();
    history.execute_write(&mut cluster, DEAD_NODE, &void.token).unwrap();
    history.execute_write(&mut cluster, FIRST, &void.token).unwrap();
    remove_as_dead(&mut cluster, &[DEAD_NODE]);
    cluster
        .run_until("the origin is sealed", 30 * SECOND, |cluster| cluster.seals.is_void(void.id));

    cluster.remove_faults();
    cluster.run_for(10 * SECOND);
    history.check_convergence(&mut cluster);
    let cut = choose_cut(&mut cluster, FIRST).cut.vector;
    let conflict_counts = cluster.layout.partitions.iter().map(|partition| {
        let storage = &cluster.get_process(partition.replicas[0]).unwrap().storage;
        storage.read_conflicts(partition.id, &cut).unwrap().len() as i64
    });
    assert_eq!(conflict_counts.sum::<i64>(), 0);
    assert!(cut.covers(&history.build_acknowledged_vector()));
}

#[test]
fn a_node_doubts_its_disk_until_every_member_has_answered() {
    let (mut cluster, mut history) = start_cluster(3, 3);
    history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    cluster.run_for(2 * SECOND);
    let old_disk = cluster.get_node(FIRST).disk.copy_durable_state();
    // Only node 1 learns of the later write.
    cluster.partition_nodes(&[NodeId(2)]);
    history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    cluster.replace_disk(FIRST, old_disk);
    for (isolated_node, silent_nodes) in [(FIRST, "nodes n1, n2 have"), (NodeId(1), "node n1 has")]
    {
        cluster.faults = Default::default();
        cluster.partition_nodes(&[isolated_node]);
        cluster.partition_nodes(&[NodeId(1)]);
        cluster.start_node(FIRST);
        cluster.run_for(5 * SECOND);
        let expected =
            format!("node n0 cannot tell whether its disk is current, because {silent_nodes}");
        let lookup_plan = cluster.get_view(FIRST).unwrap().choose_stable_cut(&Cut::default());
        for notices in [choose_cut(&mut cluster, FIRST).notices, lookup_plan.notices] {
            let is_expected =
                |notice: &String| notice.contains("region r0") && notice.contains(&expected);
            assert!(notices.iter().any(is_expected), "{notices:?}");
        }
    }
    history.check_convergence(&mut cluster);
    cluster.run_for(2 * SECOND);
    assert_eq!(choose_cut(&mut cluster, FIRST).notices, [""; 0]);
}

#[test]
fn a_node_names_its_region_until_it_shows_the_commits_that_its_disk_has_lost() {
    let (mut cluster, mut history) = start_with_failure_detector(2, 1);
    history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    cluster.run_for(SECOND / 2);
    // The next commit follows within 2 s and this node lags for it, so the disk does not count as old.
    let old_disk = cluster.get_node(FIRST).disk.copy_durable_state();
    cluster.worker_delays.insert((Lane::Live, Role::Read), SECOND);
    let commit = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap().id;
    cluster.replace_disk(FIRST, old_disk);
    cluster.worker_delays.clear();
    cluster.run_for(12 * SECOND);
    cluster.partition_nodes(&[FIRST]);
    cluster.start_node(FIRST);
    cluster.run_for(2 * SECOND);
    cluster.remove_faults();
    cluster.worker_delays.extend(LANES.map(|lane| ((lane, Role::Apply), 2 * SECOND)));
    for _ in 0..8000 {
        history.check_notices(&cluster, FIRST);
        cluster.run_for(MILLISECOND);
    }
    assert!(choose_cut(&mut cluster, FIRST).cut.vector.contains_commit(commit));
}

#[test]
fn a_notice_names_the_region_of_a_lost_disk_while_its_mirror_cannot_publish() {
    // Each node has its own region, so a notice about the mirror does not suffice.
    let (mut cluster, mut history) = start_cluster(4, 4);
    let isolated_node = NodeId(3);
    cluster.partition_nodes(&[isolated_node]);
    let token = history.execute_write(&mut cluster, isolated_node, &Cut::default()).unwrap().token;
    history.execute_write(&mut cluster, FIRST, &token).unwrap();
    cluster.replace_disk(FIRST, Default::default());
    cluster.start_node(FIRST);
    cluster.run_for(11 * SECOND);
    assert!(history.check_notices(&cluster, NodeId(2)));
    cluster.remove_faults();
    check_all_commits_are_visible(&mut cluster, &mut history);
}
