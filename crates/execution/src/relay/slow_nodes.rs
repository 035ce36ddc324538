//! The nodes whose scans are persistently much slower than those of the others.
//!
//! Hedging such a node costs every query the wait until the hedge starts, and under load the node's
//! queue grows without bound. A relay sees each scan of its group, whichever node coordinates it. Once
//! a member has been late often enough, the relay tells all nodes. Their scans then give that member's
//! task to another replica, which runs two tasks sooner than the slow node runs one.

use std::collections::{HashMap, HashSet, VecDeque};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rumordb_network::TrafficClass;
use rumordb_types::{Layout, NodeId};

use crate::Executor;
use crate::protocol::{SLOW_NODE_SERVICE, encode_message};

/// A node is slow once its late scans outnumber its subsequent timely ones by this many.
const MAX_LATENESS: u8 = 3;
/// A slow node gets no scans, so only the end of this time shows whether it has recovered.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(600);
/// At most one of this many nodes counts as slow.
const NODE_COUNT_PER_SLOW_NODE: usize = 8;

#[derive(Default)]
pub struct SlowNodes {
    /// At a relay, the late scans of each member less its timely ones.
    lateness: Mutex<HashMap<NodeId, u8>>,
    /// The reported nodes and the times of the reports, newest first.
    reports: Mutex<VecDeque<(NodeId, Instant)>>,
}

impl SlowNodes {
    /// Records one scan of `node`, and returns whether that makes it slow.
    fn record_scan(&self, node: NodeId, is_late: bool) -> bool {
        let mut lateness = self.lateness.lock();
        let count = lateness.entry(node).or_default();
        *count = if is_late { (*count + 1) % MAX_LATENESS } else { count.saturating_sub(1) };
        is_late && *count == 0
    }

    pub fn add_report(&self, node: NodeId) {
        let mut reports = self.reports.lock();
        reports.retain(|&(other, _)| other != node);
        reports.push_front((node, Instant::now()));
    }

    /// Returns the most recently reported nodes, at most one of each replica set.
    pub fn list_nodes(&self, layout: &Layout) -> Vec<NodeId> {
        let mut reports = self.reports.lock();
        reports.retain(|(_, time)| time.elapsed() < AVOIDANCE_DURATION);
        let (mut nodes, mut peers) = (Vec::new(), HashSet::<NodeId>::new());
        for &(node, _) in reports.iter().take(layout.nodes.len() / NODE_COUNT_PER_SLOW_NODE) {
            if !peers.contains(&node) {
                nodes.push(node);
                peers.extend(
                    layout.list_node_partitions(node).flat_map(|partition| &partition.replicas),
                );
            }
        }
        nodes
    }
}

/// Records one scan of `node` at its relay, and tells all nodes if that makes it slow.
pub(super) fn report_scan(executor: &Executor, node: NodeId, is_late: bool) {
    if executor.slow_nodes.record_scan(node, is_late) {
        report_slow_node(executor, node);
    }
}

/// Tells all nodes that `node` is slow.
pub fn report_slow_node(executor: &Executor, node: NodeId) {
    tracing::info!(%node, "moving the scans of a slow node to other replicas");
    let (network, message) = (executor.get_network(), encode_message(&node));
    for peer in &network.get_layout().nodes {
        _ = network.send_message(
            peer.id,
            TrafficClass::Control,
            SLOW_NODE_SERVICE,
            message.clone(),
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_node_that_is_mostly_late_becomes_slow() {
        let nodes = SlowNodes::default();
        assert!((0..20).all(|index| !nodes.record_scan(NodeId(1), index % 2 == 0)));
        assert_eq!([(); 3].map(|()| nodes.record_scan(NodeId(1), true)), [false, false, true]);
    }

    #[test]
    fn newest_reports_count_and_leave_two_nodes_of_each_replica_set() {
        let nodes = SlowNodes::default();
        [9, 6, 0, 1].into_iter().for_each(|node| nodes.add_report(NodeId(node)));
        assert_eq!(nodes.list_nodes(&Layout::build_uniform(24, 3)), [NodeId(1), NodeId(6)]);
    }
}
