//! In-process clusters on loopback, for tests.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use parking_lot::Mutex;
use rumordb_types::{Layout, NodeId};

use crate::{ClusterKeys, Network, NetworkConfig, NetworkSockets};

/// The networks of all nodes of a layout, on ephemeral ports of the current tokio runtime.
pub struct TestNetworks {
    layout: Arc<Layout>,
    keys: ClusterKeys,
    addresses: BTreeMap<NodeId, SocketAddr>,
    networks: Mutex<BTreeMap<NodeId, Arc<Network>>>,
    partitioned_side: Mutex<BTreeSet<NodeId>>,
}

impl TestNetworks {
    /// Starts a network for each node of `layout`.
    pub fn start(layout: Layout) -> Self {
        let sockets: Vec<_> = layout.nodes.iter().map(|node| (node.id, bind_sockets())).collect();
        let addresses = sockets.iter().map(|(node, sockets)| {
            (*node, sockets.get_local_address().expect("the socket is bound"))
        });
        let networks = Self {
            layout: Arc::new(layout),
            keys: ClusterKeys::generate().expect("keys can be generated"),
            addresses: addresses.collect(),
            networks: Mutex::default(),
            partitioned_side: Mutex::default(),
        };
        for (node, sockets) in sockets {
            networks.start_network(node, sockets);
        }
        networks
    }

    /// Returns the most recently started network of `node`.
    pub fn get_network(&self, node: NodeId) -> Arc<Network> {
        self.networks.lock()[&node].clone()
    }

    /// Returns a configuration with which a network can join the cluster as `node`.
    pub fn build_config(&self, node: NodeId) -> NetworkConfig {
        NetworkConfig {
            node,
            layout: self.layout.clone(),
            addresses: self.addresses.clone(),
            keys: self.keys.issue_node_keys(node, "localhost").expect("keys can be issued"),
            protocol_version: crate::PROTOCOL_VERSION,
        }
    }

    /// Shuts the network of `node` down. Its peers see what they see when a process is killed.
    pub async fn stop_node(&self, node: NodeId) {
        self.get_network(node).shutdown().await;
    }

    /// Stops `node` if it runs, and starts a network without handlers at the same address.
    pub async fn restart_node(&self, node: NodeId) -> Arc<Network> {
        self.stop_node(node).await;
        let sockets = NetworkSockets::bind(self.addresses[&node]).expect("the address is free");
        self.start_network(node, sockets);
        self.get_network(node)
    }

    /// Silently drops all traffic between `side` and the other nodes, also across restarts.
    /// It replaces the previous partition.
    pub fn partition_nodes(&self, side: &[NodeId]) {
        *self.partitioned_side.lock() = side.iter().copied().collect();
        self.networks.lock().values().for_each(|network| self.apply_partition(network));
    }

    /// Ends the partition.
    pub fn heal_partition(&self) {
        self.partition_nodes(&[]);
    }

    fn start_network(&self, node: NodeId, sockets: NetworkSockets) {
        let network = Network::start(self.build_config(node), sockets).expect("the network starts");
        self.apply_partition(&network);
        self.networks.lock().insert(node, network);
    }

    fn apply_partition(&self, network: &Network) {
        let side = self.partitioned_side.lock();
        let is_in_side = side.contains(&network.get_node_id());
        let other_side = self.addresses.keys().filter(|node| side.contains(node) != is_in_side);
        network.set_blocked_nodes(other_side.copied().collect());
    }
}

/// Binds sockets to a free port. On Linux the loopback address is random, so that no other socket
/// takes the port while the node restarts.
pub fn bind_sockets() -> NetworkSockets {
    let address = if cfg!(target_os = "linux") {
        Ipv4Addr::new(127, rand::random_range(128..255), rand::random(), rand::random())
    } else {
        Ipv4Addr::LOCALHOST
    };
    let mut attempts = (0..100).map(|_| NetworkSockets::bind((address, 0).into()));
    attempts.find_map(Result::ok).expect("a loopback port is free for both TCP and UDP")
}
