//! Tracks whether a node can tell that its disk is current.
//!
//! An old copy of a disk looks like the disk of a node that was stopped when the copy was made. Only
//! other nodes know of the commits that this node acknowledged later, and any of them may have been
//! the only mirror. So the disk is *unverified* until every member has answered a greeting of this
//! boot. `recovery` compares the answers with the disk. The node does not wait for all of them, so
//! that it serves clients while it is cut off; its notices and errors then name the silent members.

use std::collections::BTreeSet;
use std::time::Duration;

use itertools::Itertools;
use rumordb_types::{HybridTimestamp, NodeId};

use super::context::Context;
use super::{Message, Topology};

const RESEND_INTERVAL: Duration = Duration::from_millis(500);
/// The most nodes that a description names.
const LISTED_NODE_COUNT: usize = 5;

/// Why a node cannot tell whether its disk is current.
#[derive(Clone, Debug)]
pub(super) struct UnverifiedDisk {
    /// A sentence for notices and errors.
    pub description: String,
    /// Whether no node with a current disk has answered, so that the catalog may be of any age.
    pub is_isolated: bool,
    /// The timestamp of the last commit of this node that the disk had at the boot.
    pub last_commit_time: HybridTimestamp,
}

pub(super) struct DiskCheck {
    unanswered_nodes: BTreeSet<NodeId>,
    has_established_peer: bool,
    last_commit_time: HybridTimestamp,
    send_time: Duration,
}

impl DiskCheck {
    pub fn new(context: &Context, last_commit_time: HybridTimestamp) -> Self {
        let unanswered_nodes = context.peers.neighbors.iter().copied().collect();
        Self {
            unanswered_nodes,
            has_established_peer: false,
            last_commit_time,
            send_time: Duration::ZERO,
        }
    }

    /// Greets `node` without delay, because it has just booted.
    pub fn handle_greeting(&self, context: &mut Context, node: NodeId) {
        if self.unanswered_nodes.contains(&node) {
            context.send_control_message(node, Message::Hello { is_reaction: true });
        }
    }

    pub fn handle_reply(&mut self, context: &mut Context, node: NodeId, is_established: bool) {
        self.has_established_peer |= is_established;
        context.peers.is_changed |= self.unanswered_nodes.remove(&node);
    }

    /// Greets the reachable members that have not answered.
    pub fn advance_check(&mut self, context: &mut Context) {
        self.unanswered_nodes.retain(|&node| !context.peers.states.removed.contains(node));
        let mut nodes = Vec::from_iter(self.unanswered_nodes.iter().copied());
        nodes.retain(|&node| !context.peers.is_down(node));
        if !nodes.is_empty() && context.is_due(self.send_time) {
            self.send_time = context.start_timer(RESEND_INTERVAL);
            for node in nodes {
                context.send_control_message(node, Message::Hello { is_reaction: false });
            }
        }
    }

    /// `is_new_cluster` says that the peers which have answered had no data either.
    pub fn describe_disk(&self, context: &Context, is_new_cluster: bool) -> Option<UnverifiedDisk> {
        if self.unanswered_nodes.is_empty() {
            return None;
        }
        let description = format!(
            "node {} cannot tell whether its disk is current, because {} not answered since it started",
            context.topology.get_node_name(context.node),
            format_subject(&context.topology, &self.unanswered_nodes),
        );
        Some(UnverifiedDisk {
            description,
            is_isolated: !self.has_established_peer && !is_new_cluster,
            last_commit_time: self.last_commit_time,
        })
    }
}

/// Returns the names of `nodes`, followed by "has" or "have".
fn format_subject(topology: &Topology, nodes: &BTreeSet<NodeId>) -> String {
    let join_names = || nodes.iter().map(|&node| topology.get_node_name(node)).join(", ");
    match nodes.len() {
        1 => format!("node {} has", join_names()),
        2..=LISTED_NODE_COUNT => format!("nodes {} have", join_names()),
        count => format!("{count} nodes have"),
    }
}
