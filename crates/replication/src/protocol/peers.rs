//! What this node believes about the others.
//!
//! Membership takes seconds to report a node as down. A node that misses one deadline is suspected
//! at once: nothing waits for it until it answers a probe. So a fault costs one timeout, not one
//! per request.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rumordb_types::NodeId;

use super::Topology;
use super::context::compute_repetition_interval;
use super::node_set::NodeSet;

const MIN_SUSPICION_TIME: Duration = Duration::from_secs(1);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// The states of all nodes. This node is never down or suspected.
#[derive(Clone, Debug, Default)]
pub(super) struct NodeStates {
    pub down: NodeSet,
    /// The nodes that have left the cluster. A dead one stays in the layout until the next.
    pub removed: NodeSet,
    pub suspected: NodeSet,
    pub recovering: NodeSet,
    /// The nodes that were down or stalled, and whose writes of that time may not be visible yet.
    pub returning: NodeSet,
    /// The peers of lagging replicas that may be on the far side of a failed link.
    pub unconfirmed: NodeSet,
    /// The nodes that have lagged for seconds, or since an outage.
    pub backlogged: NodeSet,
    /// The nodes whose reports have stopped (`completeness`).
    pub silent: NodeSet,
    /// The nodes that have been down since the boot.
    pub once_down: NodeSet,
    /// The nodes whose publication is overdue, each with the cluster time since which it waits.
    pub stall_starts: BTreeMap<NodeId, u64>,
}

impl NodeStates {
    /// Returns whether `node` answers queries.
    pub fn is_up(&self, node: NodeId) -> bool {
        !self.down.contains(node) && !self.recovering.contains(node) && !self.removed.contains(node)
    }
}

pub(super) struct Peers {
    node: NodeId,
    /// The other nodes, nearest first.
    pub neighbors: Vec<NodeId>,
    pub states: NodeStates,
    /// Whether `states` changed since the last view.
    pub is_changed: bool,
    /// Whether no node answered the last search for a mirror, or any probe since.
    pub is_isolated: bool,
    probe_times: BTreeMap<NodeId, Duration>,
}

impl Peers {
    pub fn new(node: NodeId, topology: &Topology) -> Self {
        let mut peers = Self {
            node,
            neighbors: Vec::new(),
            states: NodeStates::default(),
            is_changed: true,
            is_isolated: false,
            probe_times: BTreeMap::new(),
        };
        peers.adopt_topology(topology);
        peers
    }

    pub fn adopt_topology(&mut self, topology: &Topology) {
        self.neighbors = topology.list_neighbors(self.node);
        for &node in topology.state.members.keys().filter(|&&node| topology.state.is_removed(node))
        {
            self.states.removed.insert(node);
            self.states.down.remove(node);
            self.remove_suspicion(node);
        }
        self.is_changed = true;
    }

    pub fn is_down(&self, node: NodeId) -> bool {
        self.states.down.contains(node) || self.states.removed.contains(node)
    }

    /// Returns whether `node` is neither down nor suspected.
    pub fn is_responsive(&self, node: NodeId) -> bool {
        !self.is_down(node) && !self.states.suspected.contains(node)
    }

    /// Returns whether no other node can take a copy of a commit.
    pub fn is_alone(&self) -> bool {
        self.is_isolated || self.list_live_neighbors().next().is_none()
    }

    /// Iterates over the other nodes that are not down, nearest first.
    pub fn list_live_neighbors(&self) -> impl Iterator<Item = NodeId> {
        self.neighbors.iter().copied().filter(|&node| !self.is_down(node))
    }

    /// Applies a report of membership, and returns the nodes that came back.
    pub fn update_membership(&mut self, down: &BTreeSet<NodeId>) -> Vec<NodeId> {
        let mut returned_nodes = Vec::new();
        for node in self.neighbors.clone() {
            match (self.is_down(node), down.contains(&node)) {
                (false, true) => {
                    self.states.down.insert(node);
                    self.states.once_down.insert(node);
                    self.remove_suspicion(node);
                }
                (true, false) => {
                    self.states.down.remove(node);
                    returned_nodes.push(node);
                }
                _ => {}
            }
        }
        self.is_isolated &= returned_nodes.is_empty();
        self.is_changed = true;
        returned_nodes
    }

    pub fn set_recovering_nodes(&mut self, nodes: NodeSet) {
        self.is_changed |= self.states.recovering != nodes;
        self.states.recovering = nodes;
    }

    pub fn set_returning(&mut self, node: NodeId, is_returning: bool) {
        let nodes = &mut self.states.returning;
        self.is_changed |= nodes.contains(node) != is_returning;
        if is_returning { nodes.insert(node) } else { nodes.remove(node) }
    }

    pub fn set_stall_start(&mut self, node: NodeId, start_time: Option<u64>) {
        self.states.stall_starts.remove(&node);
        self.states.stall_starts.extend(start_time.map(|time| (node, time)));
        self.is_changed = true;
    }

    /// Returns the time from a new suspicion to its first probe.
    pub fn compute_suspicion_time(&self) -> Duration {
        compute_repetition_interval(MIN_SUSPICION_TIME, self.probe_times.len())
    }

    pub fn suspect_node(&mut self, node: NodeId, probe_time: Duration) {
        if node != self.node && self.is_responsive(node) {
            tracing::debug!(%node, "suspecting a node that missed a deadline");
            self.states.suspected.insert(node);
            self.probe_times.insert(node, probe_time);
            self.is_changed = true;
        }
    }

    /// Records that `node` has answered a probe.
    pub fn confirm_node(&mut self, node: NodeId) {
        self.is_isolated = false;
        self.remove_suspicion(node);
    }

    fn remove_suspicion(&mut self, node: NodeId) {
        self.states.suspected.remove(node);
        self.is_changed |= self.probe_times.remove(&node).is_some();
    }

    /// Returns the suspected nodes to probe at `now`, and the time of the next probe.
    pub fn take_due_probes(&mut self, now: Duration) -> (Vec<NodeId>, Option<Duration>) {
        let mut nodes = Vec::new();
        let interval = compute_repetition_interval(PROBE_INTERVAL, self.probe_times.len());
        for (&node, time) in self.probe_times.iter_mut().filter(|(_, time)| **time <= now) {
            *time = now + interval;
            nodes.push(node);
        }
        (nodes, self.probe_times.values().min().copied())
    }
}
