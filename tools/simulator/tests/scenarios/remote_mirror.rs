//! The copy of a commit in another region, and the fallback to its own.

use std::ops::Range;
use std::time::Duration;

use rumordb_filesystem::MemoryFileSystem;
use rumordb_simulator::cluster::Cluster;
use rumordb_simulator::history::{BASKET, History, LOAD};
use rumordb_types::{CommitId, Cut, NodeId};

use crate::support::*;

const ROUND_TRIP_TIME: Duration = Duration::from_millis(30);

/// Writes at the first node every 20 ms for `duration`, and returns the indexes of those writes.
fn run_writes(cluster: &mut Cluster, history: &mut History, duration: Duration) -> Range<usize> {
    let first_index = history.writes.len();
    history.run_writes(cluster, &[FIRST], BASKET, (20 * MILLISECOND, duration));
    history.wait_for_outcome(cluster, history.writes.len() - 1).unwrap();
    first_index..history.writes.len()
}

/// Returns how many times the latencies of `indexes` have risen above 100 ms, and the highest.
fn measure_stalls(history: &History, indexes: Range<usize>) -> (usize, Duration) {
    let latencies: Vec<_> = history.writes[indexes].iter().map(|write| write.latency).collect();
    let is_slow = |latency: &Duration| *latency > 100 * MILLISECOND;
    let runs = latencies.chunk_by(|left, right| is_slow(left) == is_slow(right));
    (runs.filter(|run| is_slow(&run[0])).count(), latencies.iter().copied().max().unwrap())
}

/// Destroys the region of the first node, and checks that `commit` becomes stable. The region is removed
/// as dead if the others are a majority, and else starts with empty disks.
fn check_survival(cluster: &mut Cluster, commit: CommitId) {
    let region = cluster.list_region_nodes("r0");
    region.iter().for_each(|&node| cluster.replace_disk(node, MemoryFileSystem::default()));
    cluster.faults = Default::default();
    let others = list_other_nodes(cluster, &region);
    others.iter().for_each(|&node| cluster.start_node(node));
    cluster.run_for(5 * SECOND);
    let is_removed = others.len() > region.len();
    match is_removed {
        true => cluster.remove_dead_nodes(others[0], &region).unwrap(),
        false => cluster.remove_faults(),
    }
    cluster.run_until("the commit is on all replicas", 60 * SECOND, |cluster| {
        region.iter().all(|node| cluster.removed_nodes.contains(node) == is_removed)
            && cluster.is_layout_settled()
            && cluster.get_first_view().get_stable_cut().vector.contains_commit(commit)
            && cluster.is_held_everywhere(&[(commit.origin, commit.sequence)].into_iter().collect())
    });
}

fn execute_write(cluster: &mut Cluster, history: &mut History) -> CommitId {
    history.execute_write(cluster, FIRST, &Cut::default()).unwrap().id
}

#[test]
fn the_last_commit_of_each_lane_survives_its_region() {
    for shape in [BASKET, LOAD] {
        let (mut cluster, mut history) = start_cluster(6, 3);
        run_writes(&mut cluster, &mut history, SECOND);
        let index = history.start_write(&mut cluster, FIRST, &Cut::default(), shape);
        let commit = history.wait_for_outcome(&mut cluster, index).unwrap().id;
        assert!(history.writes[index].latency > ROUND_TRIP_TIME);
        check_survival(&mut cluster, commit);
    }
}

#[test]
fn the_near_placement_saves_the_round_trip() {
    let (mut cluster, mut history) = start_with_near_mirrors(6);
    let indexes = run_writes(&mut cluster, &mut history, SECOND);
    assert!(measure_stalls(&history, indexes).1 < ROUND_TRIP_TIME / 2);
}

#[test]
fn a_region_cut_costs_one_timeout_and_its_backlog_does_not_endanger_later_commits() {
    let (mut cluster, mut history) = start_with_failure_detector(6, 1);
    cluster.partition_nodes(&cluster.list_region_nodes("r0"));
    let indexes = run_writes(&mut cluster, &mut history, 20 * SECOND);
    let (stall_count, latency) = measure_stalls(&history, indexes);
    assert!(stall_count == 1 && latency < 520 * MILLISECOND, "{stall_count}, {latency:?}");
    cluster.remove_faults();
    cluster.faults.reconciliation_delay = 30 * SECOND;
    cluster.run_until("the mirror returns", 2 * SECOND, |cluster| {
        !cluster.get_first_view().lacks_remote_mirror
    });
    let commit = execute_write(&mut cluster, &mut history);
    check_survival(&mut cluster, commit);
}

#[test]
fn a_saturated_link_costs_one_timeout_and_the_mirror_returns_after_it() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    cluster.faults.batch_delay = 2 * SECOND;
    let indexes = run_writes(&mut cluster, &mut history, 60 * SECOND);
    let (stall_count, latency) = measure_stalls(&history, indexes);
    assert!(stall_count == 1 && latency < 520 * MILLISECOND, "{stall_count}, {latency:?}");
    assert!(cluster.get_first_view().lacks_remote_mirror);
    cluster.remove_faults();
    let indexes = run_writes(&mut cluster, &mut history, 12 * SECOND);
    assert_eq!(measure_stalls(&history, indexes).0, 0);
    let commit = execute_write(&mut cluster, &mut history);
    check_survival(&mut cluster, commit);
}

#[test]
fn a_third_region_replaces_a_silent_remote_mirror() {
    let (mut cluster, mut history) = start_cluster(9, 3);
    run_writes(&mut cluster, &mut history, SECOND);
    cluster.partition_nodes(&cluster.list_region_nodes("r1"));
    let commit = execute_write(&mut cluster, &mut history);
    assert!(history.writes.last().unwrap().latency < 200 * MILLISECOND);
    assert!(!cluster.get_first_view().lacks_remote_mirror);
    check_survival(&mut cluster, commit);
}

#[test]
fn a_log_keeps_the_commits_whose_replicas_are_in_one_of_two_regions() {
    let (mut cluster, mut history) = start_cluster(6, 2);
    let is_remote = |node: &&NodeId| cluster.get_region(**node) == "r1";
    let partitions = cluster.layout.partitions.iter();
    let mut remote_replicas =
        partitions.map(|partition| Vec::from_iter(partition.replicas.iter().filter(is_remote)));
    let only_replica = *remote_replicas.find(|nodes| nodes.len() == 1).unwrap()[0];
    cluster.crash_node(only_replica);
    cluster.run_for(5 * SECOND);
    let commit = execute_write(&mut cluster, &mut history);
    cluster.run_for(60 * SECOND);
    check_survival(&mut cluster, commit);
}
