//! Tracks whether a node can tell that its disk is current.
//!
//! An old copy of a disk looks like the disk of a node that was stopped when the copy was made. Only
//! other nodes know of the commits that this node acknowledged later, and any of them may have been
//! the only mirror. So the disk is *unverified* until every member has answered a greeting of this
//! boot. `recovery` compares the answers with the disk. The node does not wait for all of them, so
//! that it serves clients while it is cut off; its notices and errors then name the silent members.
//!
//! While the node was away, the others may have kept commits without a second copy, and a lost disk
//! takes the copies that it mirrored with it. So the answers also name the commits in the members'
//! logs. The next node may be stopped or replaced only once the replicas hold those, and the void
//! commits of their peers, which are in no frontier and are listed as conflicts. An unpublished commit
//! must also be in two logs (`mirror_refill`).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use itertools::Itertools;
use rumordb_types::{CommitId, HybridTimestamp, NodeId, PartitionId, VersionVector};

use super::anti_entropy::AntiEntropy;
use super::checkpoint::{Checkpoint, Checkpointer};
use super::context::Context;
use super::mirror_refill::MirrorRefill;
use super::replicas::Replicas;
use super::{Message, Topology};

const RESEND_INTERVAL: Duration = Duration::from_millis(500);
/// How long a node with an intact disk waits for the commits in the logs of the others.
const PEER_COMMIT_TIMEOUT: Duration = Duration::from_secs(60);
/// The most nodes that a description names.
const LISTED_NODE_COUNT: usize = 5;

/// Why a node cannot tell whether its disk is current.
#[derive(Clone, Debug)]
pub(super) struct UnverifiedDisk {
    /// A sentence for notices and errors.
    pub description: String,
    /// Whether no node with a current disk has answered, so that the catalog may be of any age.
    pub is_isolated: bool,
    /// The timestamp of the last commit of this node that the disk had at the boot. Without one, that
    /// of a commit which the node had seen.
    pub last_commit_time: HybridTimestamp,
}

pub(super) struct DiskCheck {
    unanswered_nodes: BTreeSet<NodeId>,
    /// The commits in the log of each node that has answered, until the replicas hold them.
    peer_commits: BTreeMap<NodeId, VersionVector>,
    /// The same for the void commits of each replica.
    void_commits: BTreeMap<(NodeId, PartitionId), VersionVector>,
    pub mirror_refill: MirrorRefill,
    has_established_peer: bool,
    last_commit_time: HybridTimestamp,
    send_time: Duration,
}

impl DiskCheck {
    pub fn new(
        context: &Context,
        last_commit_time: HybridTimestamp,
        checkpoint: &Checkpoint,
    ) -> Self {
        // The first commit of a node follows all commits of its stable frontier. The oldest entry is the
        // least likely to follow a fast clock.
        let entries = checkpoint.frontiers.iter().take(1).flat_map(|frontier| frontier.iter());
        let last_commit_time = match last_commit_time {
            HybridTimestamp(0) => {
                entries.map(|(_, entry)| entry.timestamp).min().unwrap_or_default()
            }
            time => time,
        };
        let unanswered_nodes = context.peers.neighbors.iter().copied().collect();
        Self {
            unanswered_nodes,
            peer_commits: BTreeMap::new(),
            void_commits: BTreeMap::new(),
            mirror_refill: MirrorRefill::default(),
            has_established_peer: false,
            last_commit_time,
            send_time: Duration::ZERO,
        }
    }

    /// Greets `node` without delay, because it has just booted.
    pub fn handle_greeting(&self, context: &mut Context, node: NodeId) {
        if self.unanswered_nodes.contains(&node) {
            context.send_control_message(node, Message::Handshake { is_reaction: true });
        }
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        node: NodeId,
        is_established: bool,
        held: VersionVector,
        void_commits: BTreeMap<PartitionId, VersionVector>,
    ) {
        self.has_established_peer |= is_established;
        if self.unanswered_nodes.remove(&node) {
            self.mirror_refill.add_log_ends(node, &held);
            self.peer_commits.insert(node, held);
            self.void_commits.extend(void_commits.into_iter().map(|(id, void)| ((node, id), void)));
            context.peers.is_changed = true;
        }
    }

    pub fn has_unanswered_nodes(&self) -> bool {
        !self.unanswered_nodes.is_empty()
    }

    /// Pulls the void commits that the peers have reported, and the local `replicas` lack.
    pub fn pull_void_commits(
        &mut self,
        context: &Context,
        replicas: &Replicas,
        anti_entropy: &mut AntiEntropy,
    ) {
        self.void_commits.retain(|&(node, partition), void| {
            let is_missing =
                replicas.get_replica(partition).is_some_and(|replica| !replica.vector.covers(void));
            if is_missing && !context.peers.is_down(node) {
                anti_entropy.request_pull(partition, node, void.clone());
            }
            is_missing
        });
    }

    /// Returns whether the commits that the reachable members' logs held at this boot are on enough
    /// replicas. The local replicas hold `stored`.
    pub fn check_peer_commits(
        &mut self,
        context: &Context,
        checkpointer: &Checkpointer,
        stored: &VersionVector,
        has_lost_disk: bool,
    ) -> bool {
        if !has_lost_disk && context.now > context.boot_time + PEER_COMMIT_TIMEOUT {
            return true;
        }
        let is_replicated = |(origin, sequence)| {
            let commit = CommitId { origin, sequence };
            stored.contains_commit(commit)
                && (checkpointer.visible.stable.frontier.covers_commit(commit)
                    || checkpointer.release.get_replicated_sequence(origin) >= sequence)
        };
        let is_mirrored = |(origin, sequence)| {
            let published = checkpointer.visible.newest.frontier.get_sequence(origin);
            self.mirror_refill.stalled_commits.get_sequence(origin) >= sequence
                && is_replicated((origin, published))
        };
        self.peer_commits.retain(|node, commits| {
            checkpointer.visible.newest.frontier.build_seals().remove_void_commits(commits);
            // A commit that waits for an unreachable dependency has not lost a copy with an intact disk.
            let is_stalled = !has_lost_disk && context.peers.states.stall_starts.contains_key(node);
            !(commits.iter().all(|end| is_replicated(end) || is_mirrored(end))
                || (is_stalled && stored.covers(commits)))
        });
        let mut awaited_nodes = self
            .unanswered_nodes
            .iter()
            .chain(self.peer_commits.keys())
            .chain(self.void_commits.keys().map(|(node, _)| node));
        awaited_nodes.all(|&node| context.peers.is_down(node))
    }

    /// Greets the reachable members that have not answered.
    pub fn advance_check(&mut self, context: &mut Context) {
        self.unanswered_nodes.retain(|&node| !context.peers.states.removed.contains(node));
        let mut nodes = Vec::from_iter(self.unanswered_nodes.iter().copied());
        nodes.retain(|&node| !context.peers.is_down(node));
        if !nodes.is_empty() && context.is_due(self.send_time) {
            self.send_time = context.start_timer(RESEND_INTERVAL);
            for node in nodes {
                context.send_control_message(node, Message::Handshake { is_reaction: false });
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
