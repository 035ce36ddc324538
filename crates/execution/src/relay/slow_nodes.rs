//! The nodes that were too slow as relays.
//!
//! A slow relay delays all tasks of its group. The coordinator that notices this tells all nodes, since
//! each of them coordinates too few queries to learn it in time. They then choose the next member.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rumordb_network::TrafficClass;
use rumordb_types::NodeId;

use crate::Executor;
use crate::protocol::{SLOW_NODE_SERVICE, encode_message};

const AVOIDANCE_DURATION: Duration = Duration::from_secs(600);

/// The reported nodes, each with the time of its last report.
#[derive(Default)]
pub struct SlowNodes(Mutex<HashMap<NodeId, Instant>>);

impl SlowNodes {
    pub fn add_report(&self, node: NodeId) {
        self.0.lock().insert(node, Instant::now());
    }

    pub fn list_nodes(&self) -> Vec<NodeId> {
        let mut reports = self.0.lock();
        reports.retain(|_, time| time.elapsed() < AVOIDANCE_DURATION);
        reports.keys().copied().collect()
    }
}

/// Tells all nodes that `node` is slow.
pub fn report_slow_node(executor: &Executor, node: NodeId) {
    tracing::info!(%node, "replacing a slow relay");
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
