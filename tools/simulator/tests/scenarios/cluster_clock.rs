//! The cluster clock under skews, steps, corrections, restarts and drift. Every simulated step also checks the
//! invariants of `cluster::clocks`.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rumordb_simulator::cluster::Cluster;
use rumordb_simulator::history::{BASKET, History};
use rumordb_simulator::node::{Damage, compute_true_time};
use rumordb_simulator::random_run::MAX_CLOCK_SPREAD;
use rumordb_types::{Cut, NodeId};

use crate::support::{FIRST, MILLISECOND, SECOND, choose_cut, start_with_failure_detector};

const HOUR: Duration = Duration::from_secs(3600);
const DAY: Duration = Duration::from_secs(86_400);

/// Returns a cluster whose wall clocks all show the time of its cluster clock.
fn start_without_lead(node_count: u16) -> (Cluster, History) {
    let (mut cluster, history) = start_with_failure_detector(node_count, 1);
    cluster.nodes.iter_mut().for_each(|node| node.clock_offset = HOUR * 3 / 2);
    cluster.run_for(5 * SECOND);
    let offset = cluster.measure_clock_error(FIRST);
    cluster.nodes.iter_mut().for_each(|node| node.clock_offset = offset);
    cluster.run_for(20 * SECOND);
    (cluster, history)
}

fn restart_with_offset(cluster: &mut Cluster, node: NodeId, offset: Duration) {
    cluster.crash_node(node);
    cluster.run_for(SECOND);
    cluster.get_node(node).clock_offset = offset;
    cluster.start_node(node);
}

/// Sets clocks in running and in stopped nodes, and delays readings. Then no clock is set during a network
/// partition, in which each write must have a later timestamp than the previous one, on whichever side.
fn check_order_across_partition(seed: u64) {
    let (mut cluster, mut history) =
        start_with_failure_detector([3, 6, 9][seed as usize % 3], seed);
    let nodes = cluster.list_nodes();
    for _ in 0..12 {
        let node = *nodes.choose(&mut cluster.random).unwrap();
        let offsets = [Duration::ZERO, 5 * SECOND, HOUR, DAY, DAY + 200 * MILLISECOND];
        let offset = *offsets.choose(&mut cluster.random).unwrap();
        match cluster.random.random_range(0..4) {
            0 => cluster.get_node(node).clock_offset = offset,
            1 => restart_with_offset(&mut cluster, node, offset),
            2 => cluster.pause_node(node, 2 * SECOND),
            _ => _ = history.execute_write(&mut cluster, node, &Cut::default()).unwrap(),
        }
        let duration = cluster.random.random_range(Duration::ZERO..3 * SECOND);
        cluster.run_for(duration);
    }
    cluster.run_for(20 * SECOND);
    cluster.pause_node(nodes[1], 2 * SECOND);
    cluster.run_for(SECOND);
    cluster.partition_nodes(&nodes[..nodes.len() / 3]);
    let mut last_timestamp = None;
    for index in 0..30 {
        let node = *nodes.choose(&mut cluster.random).unwrap();
        if index % 10 == 9 {
            let offset = cluster.get_node(node).clock_offset;
            restart_with_offset(&mut cluster, node, offset);
        }
        let receipt = history.execute_write(&mut cluster, node, &Cut::default()).unwrap();
        assert!(Some(receipt.timestamp) > last_timestamp, "seed {seed}, write {index} at {node}");
        last_timestamp = Some(receipt.timestamp);
        cluster.run_for(MAX_CLOCK_SPREAD);
    }
    history.check_convergence(&mut cluster);
}

/// `CLOCK_SEED_COUNT` sets another number of seeds.
#[test]
fn writes_on_two_sides_keep_their_order_after_random_clock_faults() {
    let seed_count = std::env::var("CLOCK_SEED_COUNT").map_or(48, |text| text.parse().unwrap());
    (7_000_000..7_000_000 + seed_count).for_each(check_order_across_partition);
}

/// Without the slowdown, the clock gains 0.37 s in this hour.
#[test]
fn drift_and_messages_add_no_lasting_lead_also_while_a_node_is_down() {
    let (mut cluster, mut history) = start_without_lead(6);
    let offset = cluster.get_node(FIRST).clock_offset;
    for (node, seconds) in cluster.nodes.iter_mut().zip([101, 127, 149, 173, 199, 223]) {
        node.drift_period = Some(seconds * SECOND);
    }
    cluster.crash_node(NodeId(5));
    for _ in 0..60 {
        history.run_writes(&mut cluster, &[FIRST, NodeId(1)], BASKET, (20 * SECOND, 60 * SECOND));
        let lead = cluster.measure_clock_error(FIRST) - offset;
        assert!(lead < 60 * MILLISECOND, "a lead of {lead:?} at {:?}", cluster.now);
    }
}

#[test]
fn a_clock_that_is_wrong_at_each_boot_moves_the_time_once() {
    let (mut cluster, _) = start_without_lead(3);
    let offset = cluster.get_node(FIRST).clock_offset;
    for wrong_offset in [offset + DAY, Duration::ZERO].repeat(5) {
        restart_with_offset(&mut cluster, FIRST, wrong_offset);
        cluster.run_for(5 * SECOND);
        cluster.get_node(FIRST).clock_offset = offset;
        cluster.run_for(5 * SECOND);
        let lead = cluster.measure_clock_error(NodeId(1)) - offset;
        assert!(DAY - SECOND < lead && lead <= DAY, "a lead of {lead:?}");
    }
}

#[test]
fn a_lead_shrinks_once_every_clock_is_behind_it() {
    let (mut cluster, _) = start_without_lead(3);
    let offset = cluster.get_node(FIRST).clock_offset;
    cluster.get_node(FIRST).clock_offset = offset + SECOND;
    cluster.run_for(5 * SECOND);
    cluster.partition_nodes(&[FIRST]);
    cluster.run_for(600 * SECOND);
    assert!(cluster.measure_clock_spread() < 30 * MILLISECOND);
    cluster.remove_faults();
    cluster.get_node(FIRST).clock_offset = offset;
    cluster.run_for(2100 * SECOND);
    assert!(cluster.measure_clock_error(NodeId(1)) - offset <= 20 * MILLISECOND);
}

#[test]
fn a_step_of_all_clocks_in_a_partition_keeps_the_sides_equal() {
    let (mut cluster, _) = start_without_lead(6);
    cluster.get_node(FIRST).clock_offset += 5 * SECOND;
    cluster.run_for(5 * SECOND);
    cluster.partition_nodes(&[FIRST, NodeId(3)]);
    cluster.nodes.iter_mut().for_each(|node| node.clock_offset += 70 * SECOND);
    cluster.run_for(5 * SECOND);
    assert!(cluster.measure_clock_spread() < MAX_CLOCK_SPREAD);
}

#[test]
fn a_node_without_peers_starts_at_its_stored_time() {
    let (mut cluster, mut history) = start_without_lead(3);
    let offset = cluster.get_node(FIRST).clock_offset;
    cluster.partition_nodes(&[FIRST]);
    let stop_time = compute_true_time(cluster.now + offset);
    restart_with_offset(&mut cluster, FIRST, Duration::ZERO);
    let receipt = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    assert!(receipt.timestamp.0.abs_diff(stop_time) < 2_100_000, "{receipt:?}, {stop_time}");
}

/// A release without the cluster clock leaves timestamps that are ahead, and no clock file.
#[test]
fn timestamps_without_a_stored_clock_raise_it_and_date_no_notice() {
    let (mut cluster, mut history) = start_without_lead(3);
    let offset = cluster.get_node(FIRST).clock_offset;
    cluster.get_node(NodeId(1)).clock_offset += DAY;
    history.execute_write(&mut cluster, NodeId(1), &Cut::default()).unwrap();
    history.check_convergence(&mut cluster);
    cluster.list_nodes().into_iter().for_each(|node| cluster.crash_node(node));
    cluster.get_node(FIRST).damage_file("clock".as_ref(), Damage::Remove);
    cluster.start_node(FIRST);
    cluster.run_for(10 * SECOND);
    assert!(cluster.measure_clock_error(FIRST) > offset + DAY - 60 * SECOND);
    let notices = choose_cut(&mut cluster, FIRST).notices;
    assert!(notices.iter().all(|notice| notice.contains("since an unknown time")), "{notices:?}");
    assert_eq!(notices.len(), 3);
}
