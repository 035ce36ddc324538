//! What an operator watches of one node's replication.

use std::collections::BTreeMap;
use std::time::Duration;

use rumordb_network::{Network, TrafficClass};
use rumordb_storage::Storage;
use rumordb_types::{NodeId, Partition, VersionVector};
use serde::{Deserialize, Serialize};

use crate::protocol::View;

/// The state of replication as one node knows it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReplicationHealth {
    /// The size of this node's replicas.
    pub stored_byte_count: u64,
    /// The size of those replicas whose partition has a node that is down, recovering or lagging.
    pub under_replicated_byte_count: u64,
    /// The published commits that the most incomplete of this node's replicas lacks.
    pub missing_commit_count: u64,
    /// This node's acknowledged commits that some partition holds on fewer than two replicas, or only in its region.
    pub unreplicated_commit_count: u64,
    /// The bytes that reconciliation has received since this node started.
    pub reconciled_byte_count: u64,
    /// The fraction of the published commits that this node's new replicas of the next layout hold.
    pub copied_fraction: Option<f64>,
    /// For each region, the age of the oldest write there that this node's queries may lack. It is
    /// zero while no node of the region is unreachable or reconciling.
    pub region_lags: BTreeMap<String, Duration>,
}

impl ReplicationHealth {
    pub(crate) fn measure(
        view: &View,
        storage: &Storage,
        network: &Network,
        (unix_microseconds, cluster_time): (u64, u64),
    ) -> Self {
        let layout = network.get_layout();
        let mut health = Self {
            reconciled_byte_count: network
                .get_traffic_counts(TrafficClass::Reconciliation)
                .bytes_received,
            unreplicated_commit_count: view.unreplicated_commit_count,
            ..Self::default()
        };
        let late_nodes = view.list_completeness_times(unix_microseconds);
        for node in &layout.nodes {
            let is_late = late_nodes.contains_key(&node.id);
            let time = if is_late { view.find_outage_start(node.id) } else { cluster_time };
            let lag = health.region_lags.entry(node.region.clone()).or_default();
            *lag = Duration::from_micros(cluster_time.saturating_sub(time)).max(*lag);
        }
        let published = view.build_newest_cut().vector;
        for partition in layout.list_node_partitions(network.get_node_id()) {
            let (vector, byte_count) =
                (storage.get_vector(partition.id), storage.count_stored_bytes(partition.id));
            let gaps = published
                .iter()
                .map(|(origin, sequence)| sequence.saturating_sub(vector.get_sequence(origin)));
            health.missing_commit_count = health.missing_commit_count.max(gaps.sum());
            health.stored_byte_count += byte_count;
            if !partition.replicas.iter().all(|&node| view.is_in_sync(node)) {
                health.under_replicated_byte_count += byte_count;
            }
        }
        health.copied_fraction = measure_copy(view, storage, network.get_node_id(), &published);
        health
    }
}

fn measure_copy(
    view: &View,
    storage: &Storage,
    node: NodeId,
    published: &VersionVector,
) -> Option<f64> {
    let state = view.get_layout_state();
    let is_new = |partition: &&Partition| {
        state.current.get_partition(partition.id).is_none_or(|old| !old.replicas.contains(&node))
    };
    let (mut held_count, mut total_count) = (0, 0);
    for partition in state.target.as_ref()?.list_node_partitions(node).filter(is_new) {
        let vector = storage.get_vector(partition.id);
        for (origin, sequence) in published.iter() {
            held_count += vector.get_sequence(origin).min(sequence);
            total_count += sequence;
        }
    }
    Some(if total_count == 0 { 1.0 } else { held_count as f64 / total_count as f64 })
}
