//! Destroys all processes and disks of one region under writes, after random faults.
//!
//! Every commit must survive that began and was acknowledged while its node awaited a remote mirror. Once
//! the faults have ended, every node must do that within [`RETURN_TIMEOUT`], and must not stop because a
//! single other node or a third region fails.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rumordb_filesystem::MemoryFileSystem;
use rumordb_types::{NodeId, VersionVector};

use super::{Run, SESSION_COUNT, STEP_DURATION};
use crate::history::{BASKET, LOAD};

/// The runs of this seed and of all higher ones destroy a region.
pub const FIRST_REGION_LOSS_SEED: u64 = 9_000_000_000;

/// Node and region counts.
pub(super) const REGION_LOSS_SIZES: [(u16, u16); 7] =
    [(6, 3), (9, 3), (4, 2), (6, 3), (7, 3), (6, 2), (12, 6)];
const FAULT_STEP_COUNT: usize = 100;
/// The longest suspension and the longest trial, and the time to restart.
const RETURN_TIMEOUT: Duration = Duration::from_secs(25);

/// The nodes of the region, each with the time since which it has awaited a remote mirror.
type ConnectionTimes = BTreeMap<NodeId, Option<Duration>>;

impl Run {
    pub(super) fn run_region_loss(&mut self) {
        let nodes = self.cluster.list_nodes();
        let node = *nodes.choose(&mut self.cluster.random).unwrap();
        let region = self.cluster.list_region_nodes(self.cluster.get_region(node));
        self.build_history(&region);
        let mut times: ConnectionTimes = region.iter().map(|&node| (node, None)).collect();
        let deadline = self.cluster.now + RETURN_TIMEOUT;
        while times.values().any(Option::is_none) {
            assert!(self.cluster.now < deadline, "expected a remote mirror at each of {times:?}");
            self.run_writes(&mut times, Duration::from_millis(50));
        }
        if self.cluster.random.random() {
            self.run_writes(&mut times, Duration::from_secs(8));
            let expected_times = times.clone();
            self.inject_outside_fault(&region);
            let duration = self.cluster.random.random_range(Duration::ZERO..Duration::from_secs(6));
            self.run_writes(&mut times, duration);
            assert_eq!(times, expected_times, "a connected node has stopped awaiting its mirror");
        }
        let duration = self.cluster.random.random_range(Duration::ZERO..Duration::from_millis(500));
        self.run_writes(&mut times, duration);
        self.destroy_region(&times);
        self.check_convergence();
        self.check_query_availability();
        self.count_event("sealed origins", self.cluster.seals.iter().count() as u64);
    }

    /// Runs the sessions under faults that lose no disk, often with a last cut of `region`, and ends the
    /// faults. The backlog may then need seconds to cross the link.
    fn build_history(&mut self, region: &[NodeId]) {
        for step in 0..FAULT_STEP_COUNT {
            if self.cluster.random.random_bool(0.08) {
                self.inject_fault();
            }
            if step == FAULT_STEP_COUNT / 2 && self.cluster.random.random() {
                self.cluster.partition_nodes(region);
            }
            self.advance_session(step % SESSION_COUNT);
            let duration = self.cluster.random.random_range(Duration::ZERO..2 * STEP_DURATION);
            self.run_for(duration);
        }
        self.cluster.remove_faults();
        self.cluster.faults.reconciliation_delay =
            Duration::from_secs(self.cluster.random.random_range(0..3));
    }

    /// Stops or pauses one node outside `region`, or cuts off its region if that leaves a third.
    fn inject_outside_fault(&mut self, region: &[NodeId]) {
        let cluster = &mut self.cluster;
        let mut others = cluster.list_nodes();
        others.retain(|node| !region.contains(node));
        let node = *others.choose(&mut cluster.random).unwrap();
        let other_region = cluster.list_region_nodes(cluster.get_region(node));
        match cluster.random.random_range(0..4) {
            0 => cluster.crash_node(node),
            1 => cluster.pause_node(node, Duration::from_secs(3)),
            2 if other_region.len() < others.len() => cluster.partition_nodes(&other_region),
            _ => {}
        }
    }

    /// Runs the sessions and further writes at the nodes of `times` for at least `duration`.
    fn run_writes(&mut self, times: &mut ConnectionTimes, duration: Duration) {
        let end = self.cluster.now + duration;
        while self.cluster.now <= end {
            let index = self.cluster.random.random_range(0..4 * SESSION_COUNT);
            if index < SESSION_COUNT {
                self.advance_session(index);
            }
            for (&node, time) in times.iter_mut() {
                let cluster = &mut self.cluster;
                let is_connected =
                    cluster.get_view(node).is_some_and(|view| !view.lacks_remote_mirror);
                *time = is_connected.then(|| time.unwrap_or(cluster.now));
                let shape = if cluster.random.random_bool(0.005) { LOAD } else { BASKET };
                self.history.start_write(cluster, node, &Default::default(), shape);
            }
            let duration =
                self.cluster.random.random_range(Duration::ZERO..Duration::from_millis(80));
            self.run_for(duration);
        }
    }

    /// Erases the nodes of `times`. They then start with empty disks, or are removed as dead.
    fn destroy_region(&mut self, times: &ConnectionTimes) {
        let region: Vec<_> = times.keys().copied().collect();
        tracing::info!(time = ?self.cluster.now, ?times, "destroying a region");
        let is_connected =
            |node| self.cluster.get_view(node).is_some_and(|view| !view.lacks_remote_mirror);
        let connected_writes = self.history.writes.iter().filter(|write| {
            let time = times.get(&write.node).copied().flatten();
            is_connected(write.node) && time.is_some_and(|time| time <= write.start_time)
        });
        let receipts: Vec<_> = connected_writes.filter_map(|write| write.get_receipt()).collect();
        let mut expected: VersionVector =
            receipts.iter().map(|receipt| (receipt.id.origin, receipt.id.sequence)).collect();
        self.count_event("commits that survived their region", receipts.len() as u64);
        for &node in &region {
            self.cluster.replace_disk(node, MemoryFileSystem::default());
            self.stable_cuts.remove(&node);
        }
        // The check of convergence requires these commits. A near mirror no longer counts.
        let mirrored = self.cluster.mirrored_commits.iter();
        expected
            .join(&mirrored.filter(|(origin, _)| !region.contains(&origin.get_node())).collect());
        self.run_for(Duration::from_secs(5));
        self.cluster.mirrored_commits = expected;
        if self.cluster.random.random() {
            self.remove_region(&region);
        }
    }

    /// Removes `region` as dead, if the other nodes are a majority.
    fn remove_region(&mut self, region: &[NodeId]) {
        let mut others = self.cluster.list_nodes();
        others.retain(|node| !region.contains(node));
        self.cluster.faults = Default::default();
        others.iter().for_each(|&node| self.cluster.start_node(node));
        self.run_for(Duration::from_secs(6));
        if others.len() > region.len() {
            self.cluster.remove_dead_nodes(others[0], region).unwrap();
            self.cluster.run_until("the region is removed", Duration::from_secs(60), |cluster| {
                region.iter().all(|node| cluster.removed_nodes.contains(node))
            });
            self.count_event("removed regions", 1);
        }
    }
}
