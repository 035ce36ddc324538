//! The nodes that were too slow as relays, or whose tasks were repeatedly late.
//!
//! A slow relay delays all tasks of its group. The coordinator that notices this tells all nodes, since
//! each of them coordinates too few queries to learn it in time. They then choose the next member.

use std::collections::HashMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_network::TrafficClass;
use rumordb_types::NodeId;

use crate::Executor;
use crate::protocol::{SLOW_NODE_SERVICE, encode_message};

const AVOIDANCE_DURATION: Duration = Duration::from_secs(600);
/// A node that stays slow is reported again within this time, once its tasks have returned to it.
const RECENT_DURATION: Duration = Duration::from_secs(60);
const MIN_REPORT_INTERVAL: Duration = Duration::from_secs(10);

/// A brief delay is reported if it recurs after at least the first time, and within the second.
const RECURRENCE_RANGE: Range<Duration> = Duration::from_millis(200)..Duration::from_secs(10);

#[derive(Default)]
pub struct SlowNodes {
    /// The reported nodes, each with the time of its last report.
    reports: Mutex<HashMap<NodeId, Instant>>,
    /// The time at which each relay last delayed a short stage of this node.
    delays: Mutex<HashMap<NodeId, Instant>>,
}

impl SlowNodes {
    pub fn add_report(&self, node: NodeId) {
        self.reports.lock().insert(node, Instant::now());
    }

    /// Records that `relay` has delayed a short stage, and returns whether it has recently done so before.
    pub fn record_delay(&self, relay: NodeId) -> bool {
        let previous_time = self.delays.lock().insert(relay, Instant::now());
        previous_time.is_some_and(|time| RECURRENCE_RANGE.contains(&time.elapsed()))
    }

    /// Returns the reported nodes, those with the latest reports last.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.list_nodes_within(AVOIDANCE_DURATION)
    }

    /// Returns those of [`Self::list_nodes`] that are probably still slow.
    pub fn list_recent_nodes(&self) -> Vec<NodeId> {
        self.list_nodes_within(RECENT_DURATION)
    }

    fn list_nodes_within(&self, max_age: Duration) -> Vec<NodeId> {
        let mut reports = self.reports.lock();
        reports.retain(|_, time| time.elapsed() < AVOIDANCE_DURATION);
        let reports = reports.iter().filter(|(_, time)| time.elapsed() < max_age);
        reports.sorted_by_key(|(_, time)| **time).map(|(&node, _)| node).collect()
    }
}

/// Tells all nodes that `node` is slow, unless that was just done.
pub fn report_slow_node(executor: &Executor, node: NodeId) {
    if executor.slow_nodes.list_nodes_within(MIN_REPORT_INTERVAL).contains(&node) {
        return;
    }
    tracing::info!(%node, "avoiding a slow node as a relay and a delegate");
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
