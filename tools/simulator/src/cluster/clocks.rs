//! The invariants of the cluster clock. They are checked after every step of every node.
//!
//! - It is at least the node's wall clock, and within one boot it never runs slower than the slowdown allows.
//! - It is no further ahead of the true time than the errors of the wall clocks explain, however many
//!   messages, steps and restarts there have been.

use std::collections::BTreeMap;
use std::time::Duration;

use rumordb_types::NodeId;

use super::Cluster;
use crate::node::compute_true_time;

/// The lead that a node may add to its wall clock at a boot without asking a peer.
const TOLERANCE: Duration = Duration::from_millis(500);
/// A clock that starts this long after the boot has had no answer of a peer.
const START_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct ClockHistory {
    /// By how much the wall clocks so far allow the cluster clock to be ahead of the true time.
    max_error: Duration,
    nodes: BTreeMap<NodeId, NodeHistory>,
}

struct NodeHistory {
    boot_count: u32,
    boot_time: Duration,
    offset: Duration,
    min_offset: Duration,
    /// The monotonic and the cluster time of the last step of this boot, once its clock has started.
    last_step: Option<(Duration, u64)>,
}

impl Cluster {
    /// Checks the clock of `id`, which has just taken a step.
    pub(super) fn check_cluster_clock(&mut self, id: NodeId) {
        let node = &self.nodes[usize::from(id.0)];
        let (time, offset, boot_count) =
            (node.get_time(self.now), node.clock_offset, node.boot_count);
        let ClockHistory { max_error, nodes } = &mut self.clock_history;
        let min_offset = nodes.get(&id).map_or(offset, |last| last.min_offset.min(offset));
        let boot =
            NodeHistory { boot_count, boot_time: self.now, offset, min_offset, last_step: None };
        let last = nodes.remove(&id).filter(|last| last.boot_count == boot_count).unwrap_or(boot);
        // A step keeps a lead of up to half its size.
        *max_error = (offset + offset.saturating_sub(last.offset) / 2).max(*max_error);
        let cluster_time = node.process.as_ref().unwrap().protocol.get_cluster_time();
        let last_step = cluster_time.map(|cluster_time| (time.monotonic, cluster_time));
        nodes.insert(id, NodeHistory { offset, min_offset, last_step, ..last });
        let Some(cluster_time) = cluster_time else { return };
        match last.last_step {
            Some((monotonic, last_time)) => {
                let elapsed = (time.monotonic - monotonic).as_micros() as u64;
                let min_time = last_time + (elapsed - elapsed / 2000).saturating_sub(1);
                assert!(cluster_time >= min_time, "the clock of node {id} is below {min_time}");
            }
            // Without a peer, a change of the wall clock counts as time for which the node was stopped.
            None if self.now >= last.boot_time + START_TIMEOUT => *max_error += offset - min_offset,
            None => {}
        }
        assert!(cluster_time >= time.unix_microseconds, "node {id} is behind its wall clock");
        let error = Duration::from_micros(cluster_time - compute_true_time(self.now));
        assert!(
            error <= *max_error + TOLERANCE,
            "at {:?} the clock of node {id} is {error:?} ahead, and wall clocks explain {max_error:?}",
            self.now
        );
    }

    /// Returns by how much the cluster clock of `node`, which must be running, is ahead of the true time.
    pub fn measure_clock_error(&self, node: NodeId) -> Duration {
        let monotonic = self.nodes[usize::from(node.0)].get_time(self.now).monotonic;
        let time = self.get_view(node).unwrap().get_cluster_time(monotonic);
        Duration::from_micros(time.0.saturating_sub(compute_true_time(self.now)))
    }

    /// Returns the largest difference between the cluster clocks of two members, which must be running.
    pub fn measure_clock_spread(&self) -> Duration {
        let errors = self.list_nodes().into_iter().map(|node| self.measure_clock_error(node));
        errors.clone().max().unwrap() - errors.min().unwrap()
    }
}
