//! Starts, stops, pauses and disconnects nodes.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rumordb_filesystem::MemoryFileSystem;
use rumordb_network::membership::TICK_INTERVAL;
use rumordb_types::{NodeId, SqlError, SqlState};

use super::{Cluster, FailureDetector, LocalStep, NetworkFaults};

impl Cluster {
    /// Boots `node` unless it is running. It stays stopped if its disk loses power meanwhile.
    pub fn start_node(&mut self, node: NodeId) {
        let (state, seed) = (&mut self.nodes[usize::from(node.0)], self.random.random());
        if state.process.is_some() {
            return;
        }
        let result = state.start_process(&self.configured_state, &self.options, seed, self.now);
        if state.disk.has_lost_power() {
            return self.crash_node(node);
        }
        result.unwrap_or_else(|error| panic!("node {node} does not start: {error}"));
        self.handle_events(node, Vec::new());
        if self.options.failure_detector == FailureDetector::Production {
            let delay = self.random.random_range(Duration::ZERO..TICK_INTERVAL);
            self.schedule_local_step(delay, node, LocalStep::MembershipTick);
        }
    }

    /// Ends the process of `node`. Its unsynchronized writes stay in the page cache.
    pub fn kill_process(&mut self, node: NodeId) {
        let state = self.get_node(node);
        (state.process, state.resume_time) = (None, Duration::ZERO);
        state.remove_disk_faults();
        for (id, _) in self.open_requests.extract_if(.., |_, owner| *owner == node) {
            let error = SqlError::new(SqlState::ADMIN_SHUTDOWN, "the process has ended");
            self.responses.insert(id, (Err(error), self.now));
        }
    }

    /// Cuts the power of `node`, which loses all, some or none of what is not synchronized.
    pub fn crash_node(&mut self, node: NodeId) {
        let (state, random) = (&mut self.nodes[usize::from(node.0)], &mut self.random);
        let probability = [0.0, 0.5, 0.5, 1.0][random.random_range(0..4)];
        state.disk = Arc::new(state.disk.copy_torn_state(|| random.random_bool(probability)));
        state.has_power = false;
        self.kill_process(node);
    }

    /// Stops `node` and gives it `disk`.
    pub fn replace_disk(&mut self, node: NodeId, disk: MemoryFileSystem) {
        self.crash_node(node);
        self.get_node(node).disk = Arc::new(disk);
        self.replaced_nodes.insert(node, self.now);
    }

    pub fn pause_node(&mut self, node: NodeId, duration: Duration) {
        self.get_node(node).resume_time = self.now + duration;
    }

    pub fn is_paused(&self, node: NodeId) -> bool {
        self.nodes[usize::from(node.0)].resume_time > self.now
    }

    /// Breaks all links between `side` and the other nodes, in both directions.
    pub fn partition_nodes(&mut self, side: &[NodeId]) {
        for other in self.list_nodes().into_iter().filter(|node| !side.contains(node)) {
            let links = side.iter().flat_map(|&node| [(node, other), (other, node)]);
            self.faults.broken_links.extend(links);
        }
    }

    /// Repairs the network and the disks, and boots all stopped nodes.
    pub fn remove_faults(&mut self) {
        self.faults = NetworkFaults::default();
        for node in self.list_nodes() {
            self.get_node(node).remove_disk_faults();
            self.start_node(node);
        }
    }
}
