//! In-process clusters for the tests of this crate and of the crates above it.

pub mod table;

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rumordb_filesystem::MemoryFileSystem;
use rumordb_network::Network;
use rumordb_network::testing::TestNetworks;
use rumordb_storage::{Storage, StorageOptions};
use rumordb_types::{Cut, Layout, Mutation, NodeId, SystemClock};

use crate::{CommitRequest, LayoutState, Replication, ReplicationOptions};

const TIMEOUT: Duration = Duration::from_secs(60);

/// Nodes with real loopback sockets and in-memory file systems, on the current tokio runtime.
pub struct TestCluster {
    networks: TestNetworks,
    storage_options: StorageOptions,
    file_systems: Vec<Arc<MemoryFileSystem>>,
    nodes: Vec<Option<Arc<Replication>>>,
}

impl TestCluster {
    /// Starts the nodes of [`Layout::build_uniform`] and waits until all are ready.
    pub async fn start(node_count: u16, region_count: u16) -> Self {
        Self::start_with_options(node_count, region_count, StorageOptions::default()).await
    }

    /// Does what [`Self::start`] does, with `storage_options` on every node.
    pub async fn start_with_options(
        node_count: u16,
        region_count: u16,
        storage_options: StorageOptions,
    ) -> Self {
        let mut cluster = Self {
            networks: TestNetworks::start(Layout::build_uniform(node_count, region_count)),
            storage_options,
            file_systems: (0..node_count).map(|_| Arc::default()).collect(),
            nodes: vec![None; node_count.into()],
        };
        for index in 0..node_count {
            cluster.start_replication(cluster.networks.get_network(NodeId(index)));
        }
        cluster.wait_until_ready().await;
        cluster
    }

    /// Returns the running node with `index`, which is also its id.
    pub fn get_node(&self, index: usize) -> &Arc<Replication> {
        self.nodes[index].as_ref().unwrap_or_else(|| panic!("node {index} is stopped"))
    }

    /// Returns the running nodes, in id order.
    pub fn list_nodes(&self) -> Vec<Arc<Replication>> {
        self.nodes.iter().flatten().cloned().collect()
    }

    /// Returns the networks, which can partition the cluster.
    pub fn get_networks(&self) -> &TestNetworks {
        &self.networks
    }

    /// Commits `mutations` at the first running node, with its stable frontier as the token. Waits
    /// until they are visible at all nodes, and returns the new token.
    pub async fn commit_visibly(&self, mutations: Vec<Mutation>) -> Cut {
        let node = &self.list_nodes()[0];
        let request =
            CommitRequest { token: node.get_stable_cut(), mutations, ..Default::default() };
        let token = node.commit(request).await.expect("the commit must succeed").token;
        node.wait_until_visible(&token, TIMEOUT).await.expect("the commit must become visible");
        token
    }

    /// Commits `mutations` after `token` at the node with `index`, and returns the new token.
    pub async fn commit_after(&self, index: usize, token: Cut, mutations: Vec<Mutation>) -> Cut {
        let request = CommitRequest { token, mutations, ..Default::default() };
        self.get_node(index).commit(request).await.expect("the commit must succeed").token
    }

    /// Stops the node with `index` as a power loss does.
    pub async fn stop_node(&mut self, index: usize) {
        self.networks.stop_node(NodeId(index as u16)).await;
        self.file_systems[index] = Arc::new(self.file_systems[index].copy_durable_state());
        if let Some(node) = self.nodes[index].take() {
            node.shutdown().await;
        }
    }

    /// Makes all writes of the node with `index` fail for lack of space.
    pub fn fill_disk(&self, index: usize) {
        self.file_systems[index].set_full(true);
    }

    /// Replaces the disk of the stopped node with `index` by an empty one.
    pub fn erase_disk(&mut self, index: usize) {
        self.file_systems[index] = Arc::default();
    }

    /// Starts the stopped node with `index` on its durable state, and waits until it is ready.
    pub async fn restart_node(&mut self, index: usize) {
        let network = self.networks.restart_node(NodeId(index as u16)).await;
        self.start_replication(network);
        self.wait_until_ready().await;
    }

    /// Stops all nodes.
    pub async fn shutdown(self) {
        let nodes = self.list_nodes();
        join_all(nodes.iter().map(|node| node.shutdown())).await;
        join_all(nodes.iter().map(|node| node.get_network().shutdown())).await;
    }

    fn start_replication(&mut self, network: Arc<Network>) {
        let (node, clock) = (network.get_node_id(), Arc::new(SystemClock));
        let file_system = self.file_systems[usize::from(node.0)].clone();
        let partitions: Vec<_> = network.get_layout().list_node_partitions(node).cloned().collect();
        let storage = Storage::open(
            file_system.clone(),
            clock.clone(),
            &partitions,
            self.storage_options.clone(),
        );
        let storage = storage.expect("storage must open");
        let state = LayoutState::new(network.get_layout());
        let replication = Replication::start(
            file_system,
            clock,
            storage,
            network,
            state,
            ReplicationOptions::default(),
        );
        self.nodes[usize::from(node.0)] = Some(replication.expect("replication must start"));
    }

    async fn wait_until_ready(&self) {
        let all_ready = join_all(self.nodes.iter().flatten().map(|node| node.wait_until_ready()));
        tokio::time::timeout(TIMEOUT, all_ready)
            .await
            .expect("all running nodes must become ready");
    }
}
