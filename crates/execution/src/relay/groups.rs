//! The division of the nodes into groups, each of which gets its tasks through one relay.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use rumordb_network::{Network, TrafficClass};
use rumordb_types::{Layout, NodeId};

use super::MAX_DIRECT_TASK_COUNT;
use crate::protocol::{PROBE_SERVICE, encode_message};
use crate::{Executor, QueryId};

const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);

/// Returns groups of about the square root of the node count, each within one region. The relay of
/// a group is its first node that has a task. The order depends on `coordinator`, which so uses the same
/// few connections for all its queries, while the nodes of a group share the work of its relay.
pub fn list_groups(layout: &Layout, coordinator: NodeId) -> Vec<Vec<NodeId>> {
    let max_size = layout.nodes.len().isqrt().max(2);
    let regions = layout.nodes.iter().map(|node| (&node.region, node.id)).into_group_map();
    let find_index = |nodes: &Vec<NodeId>| nodes.iter().position(|&node| node == coordinator);
    let coordinator_index = regions.values().find_map(find_index).unwrap_or(0);
    let rotate_group = |nodes: &[NodeId]| {
        let (first, last) = nodes.split_at(coordinator_index % nodes.len());
        [last, first].concat()
    };
    // Equal positions in all regions would make each node of a replica set a relay.
    let split_region = |(region_index, (_, mut nodes)): (usize, (_, Vec<NodeId>))| {
        let size = nodes.len().div_ceil(nodes.len().div_ceil(max_size));
        nodes.rotate_left(region_index % size);
        nodes.chunks(size).map(rotate_group).collect_vec()
    };
    regions.into_iter().sorted().enumerate().flat_map(split_region).collect()
}

/// Keeps the connections open that queries use: to the relays, the other replicas and the node's region.
/// The first query would otherwise wait two more round trips for handshakes.
pub async fn maintain_connections(executor: Weak<Executor>) {
    let mut interval = tokio::time::interval(KEEPALIVE_INTERVAL);
    interval.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    interval.reset_after(KEEPALIVE_INTERVAL / 10);
    loop {
        interval.tick().await;
        let Some(executor) = executor.upgrade() else { return };
        let network = executor.get_network().clone();
        let slow_nodes = executor.slow_nodes.list_nodes();
        drop(executor);
        _ = tokio::time::timeout(KEEPALIVE_INTERVAL, probe_peers(network, slow_nodes)).await;
    }
}

async fn probe_peers(network: Arc<Network>, slow_nodes: Vec<NodeId>) {
    let layout = network.get_layout();
    if layout.nodes.len() <= MAX_DIRECT_TASK_COUNT {
        return;
    }
    let get_region = |node| layout.get_node(node).map(|node| &node.region);
    let peers = list_groups(&layout, network.get_node_id()).into_iter().flat_map(|mut group| {
        group.sort_by_key(|node| slow_nodes.iter().position(|other| other == node));
        let is_near = get_region(group[0]) == get_region(network.get_node_id());
        group.into_iter().take(if is_near { usize::MAX } else { 1 })
    });
    let replicas = layout.list_node_partitions(network.get_node_id());
    let replicas = replicas.flat_map(|partition| partition.replicas.clone());
    let mut peers = peers.chain(replicas).sorted().dedup().collect_vec();
    // A burst of probes, from one node or to one, would delay a query.
    let own_index = peers.partition_point(|&node| node < network.get_node_id());
    peers.rotate_left(own_index);
    let (request, spacing) =
        (encode_message(&None::<QueryId>), KEEPALIVE_INTERVAL / 2 / peers.len() as u32);
    let probe = async |(node, index): (NodeId, u32)| {
        tokio::time::sleep(spacing * index).await;
        network.call_service(node, TrafficClass::Query, PROBE_SERVICE, request.clone()).await
    };
    join_all(peers.into_iter().zip(0..).map(probe).collect_vec()).await;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_cover_all_nodes_and_stay_within_a_region() {
        let groups = list_groups(&Layout::build_uniform(300, 3), NodeId(7));
        assert_eq!(groups.len(), 18);
        assert!(groups.iter().flatten().map(|node| node.0).sorted().eq(0..300));
        assert!(groups.iter().all(|group| group.iter().map(|node| node.0 % 3).all_equal()));
    }

    #[test]
    fn each_node_is_the_relay_of_about_as_many_coordinators() {
        let layout = Layout::build_uniform(300, 3);
        let groups = layout.nodes.iter().flat_map(|node| list_groups(&layout, node.id));
        let counts = groups.map(|group| group[0]).counts();
        assert_eq!(counts.len(), 300);
        assert!(counts.values().all(|count| (15..=21).contains(count)), "{counts:?}");
    }
}
