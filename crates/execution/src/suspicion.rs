//! The nodes that recently failed to answer. Queries and lookups avoid them, so that a paused node
//! costs one timeout, not one per query until membership declares it down.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rumordb_network::{Network, NetworkError, TrafficClass};
use rumordb_replication::{NodeState, ReadPlan};
use rumordb_types::NodeId;
use rumordb_types::hash::{combine_hashes, hash_integer};
use tokio::runtime::Handle;

use crate::protocol::{PROBE_SERVICE, encode_message};
use crate::{Executor, QueryId};

const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A node that takes longer to answer a probe is silent.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(120);

#[derive(Clone, Default)]
pub struct SuspectedNodes(Arc<Mutex<BTreeSet<NodeId>>>);

impl SuspectedNodes {
    /// Suspects `node` until it answers a probe, or until membership declares it down.
    pub fn add_node(&self, node: NodeId, network: &Arc<Network>, runtime: &Handle) {
        if node == network.get_node_id() || !self.0.lock().insert(node) {
            return;
        }
        let (nodes, network) = (self.0.clone(), network.clone());
        runtime.spawn(async move {
            while let Err(
                NetworkError::ConnectionLost { .. } | NetworkError::ServiceUnavailable { .. },
            ) = probe_node(&network, node, None).await
            {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            nodes.lock().remove(&node);
        });
    }

    /// Returns the nodes that are suspected or down.
    pub fn list_nodes(&self, network: &Network) -> BTreeSet<NodeId> {
        &*self.0.lock() | &network.subscribe_membership().borrow().down_nodes
    }
}

impl Executor {
    /// Probes `node` at growing intervals, and returns once it fails to answer.
    pub async fn wait_until_silent(&self, node: NodeId) {
        self.wait_for_silence(node, SILENCE_TIMEOUT).await;
    }

    /// Does the same, and gives each probe at least `min_timeout`.
    pub async fn wait_for_silence(&self, node: NodeId, min_timeout: Duration) {
        let timeout = min_timeout.max(SILENCE_TIMEOUT);
        let (probe, start_time) = (|| probe_node(self.get_network(), node, None), Instant::now());
        while let Ok(Ok(())) = tokio::time::timeout(timeout, probe()).await {
            tokio::time::sleep(SILENCE_TIMEOUT + start_time.elapsed() / 2).await;
        }
    }

    /// Returns the responsive nodes of this region, in an order that `hash` determines and on which the
    /// nodes of the region agree. Those that were recently reported as slow are last.
    pub fn rank_region_nodes(&self, read_plan: &ReadPlan, hash: u64) -> Vec<NodeId> {
        let (layout, view) = (&read_plan.layout, self.get_replication().get_view());
        let suspected_nodes = self.suspected_nodes.list_nodes(self.get_network());
        let slow_nodes = self.slow_nodes.list_recent_nodes();
        let region = layout.get_node(self.get_node_id()).map(|node| &node.region);
        let nodes = layout.nodes.iter().filter(|node| Some(&node.region) == region);
        let mut nodes = Vec::from_iter(nodes.map(|node| node.id).filter(|node| {
            view.get_node_state(*node) == NodeState::Up
                && !suspected_nodes.contains(node)
                && !read_plan.avoided_nodes.contains(node)
        }));
        nodes.sort_by_cached_key(|node| {
            let weight = hash_integer(combine_hashes(hash, node.0.into()) as i64);
            (slow_nodes.iter().position(|other| other == node), weight)
        });
        nodes
    }
}

/// Waits for a sign of life from `node`, and renews the lease of `query` there.
pub async fn probe_node(
    network: &Network,
    node: NodeId,
    query: Option<QueryId>,
) -> Result<(), NetworkError> {
    // The query class would queue the probe behind exchange data.
    let request = encode_message(&query);
    network.call_service(node, TrafficClass::Control, PROBE_SERVICE, request).await.map(drop)
}
