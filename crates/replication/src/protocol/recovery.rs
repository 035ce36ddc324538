//! Restart: what the disk holds, and when the node may answer queries again.
//!
//! A node takes writes at once. It first merges the frontiers of its mirrors and of the other
//! replicas of its partitions. Its disk is old if the frontier counts it as a holder of commits
//! that it lacks, or has commits of this node that are well after the last one on the disk. That check
//! never stops, so it also works after a late heal. A node with an old or empty disk is recovering
//! until its replicas cover the frontier that it found.
//!
//! An established disk waits only briefly for peers, so that a node that is cut off still answers.
//! An empty disk waits for an established peer, or for all other replicas, as in a new cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use rumordb_types::{
    ClientId, CommitId, Cut, HybridTimestamp, NodeId, OriginId, Partition, VersionVector,
};

use super::bases::Layers;
use super::clients::MirroredClients;
use super::context::Context;
use super::frontier::{Entry, Frontier};
use super::held_ranges::HeldRanges;
use super::partial_frontiers::PartialFrontiers;
use super::retained::Choice;
use super::{Checkpoint, ClientTable, Lane, Message, StoredClock};
use crate::log::LogEntry;

const HANDSHAKE_INTERVAL: Duration = Duration::from_millis(100);
const PEER_TIMEOUT: Duration = Duration::from_secs(1);

/// How long an intact node waits for the end of its own log to become visible.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(2);

/// A crash often loses a batch that a mirror has, and which was never acknowledged. Own commits that
/// follow the disk's last one by at most this long are therefore no sign of an old disk.
const CRASH_TAIL_MICROSECONDS: u64 = 2_000_000;

/// What a node finds on its disk. [`crate::worker::Workers::open`] fills it.
#[derive(Debug)]
pub struct RecoveredState {
    pub(crate) node: NodeId,
    pub(crate) replicas: Vec<(Partition, VersionVector)>,
    pub(crate) clock: StoredClock,
    pub(super) checkpoint: Arc<Checkpoint>,
    pub(super) origins: BTreeMap<OriginId, HeldRanges>,
    pub(super) clients: ClientTable,
    pub(super) mirrored_clients: MirroredClients,
    pub(super) layers: Layers,
    pub(super) partial_frontiers: PartialFrontiers,
    pub(super) has_bulk_log: bool,
}

impl RecoveredState {
    /// Returns the state of `node` with an empty disk.
    pub fn new(node: NodeId) -> Self {
        let (replicas, checkpoint, origins, clients, mirrored_clients, layers) = Default::default();
        Self {
            node,
            replicas,
            clock: StoredClock::default(),
            checkpoint,
            origins,
            clients,
            mirrored_clients,
            layers,
            partial_frontiers: PartialFrontiers::default(),
            has_bulk_log: false,
        }
    }

    pub(crate) fn is_established(&self) -> bool {
        self.checkpoint.is_established
    }

    /// Adds the stored entries of the directory of clients.
    pub(crate) fn recover_writers(&mut self, writers: Vec<(ClientId, NodeId)>) {
        self.mirrored_clients.stored_writers = writers;
    }

    /// Uses `copy` if the log has lost that checkpoint and all later ones.
    pub(crate) fn recover_checkpoint_copy(&mut self, copy: Checkpoint) {
        let own = self.checkpoint.frontiers.last().cloned().unwrap_or_default();
        if copy.frontiers.last().is_some_and(|frontier| !own.includes_frontier(frontier)) {
            tracing::error!(
                "the commit log has lost its last checkpoints; using the checkpoint file"
            );
            self.layers.merge(&copy.layers);
            let is_established = copy.is_established && self.checkpoint.is_established;
            self.checkpoint = Arc::new(Checkpoint { is_established, ..copy });
        }
    }

    /// Returns whether a log holds `commit`, and the node would still push it.
    pub fn is_in_log(&self, CommitId { origin, sequence }: CommitId) -> bool {
        let is_held = |held: &HeldRanges| held.find_contiguous_end(sequence - 1) >= sequence;
        self.checkpoint.released.get_sequence(origin) < sequence
            && self.origins.get(&origin).is_some_and(is_held)
    }

    /// Returns whether a replica that stores `key_hash` holds `commit`.
    pub fn is_in_replica(&self, key_hash: u64, commit: CommitId) -> bool {
        self.replicas.iter().any(|(partition, vector)| {
            partition.hash_range.contains(&key_hash) && vector.contains_commit(commit)
        })
    }

    pub(crate) fn recover_entry(&mut self, lane: Lane, entry: &LogEntry) {
        self.has_bulk_log |= lane == Lane::Bulk;
        match entry {
            LogEntry::Batch(batch) => {
                let frontier = self.checkpoint.frontiers.first().cloned().unwrap_or_default();
                self.origins.entry(batch.origin).or_default().add_batch(batch, &frontier);
                if batch.origin.get_node() == self.node {
                    self.clients.add_batch(batch, Duration::ZERO);
                    self.partial_frontiers.add_batch(batch, |commits| frontier.covers(commits));
                } else {
                    self.mirrored_clients.add_batch(batch);
                }
            }
            LogEntry::Checkpoint(checkpoint) => {
                for (client, token) in &checkpoint.clients {
                    self.clients.add_token(*client, token, Duration::ZERO);
                }
                self.layers.merge(&checkpoint.layers);
                if lane == Lane::Live {
                    self.checkpoint = checkpoint.clone();
                }
            }
            LogEntry::Probe => {}
        }
    }
}

pub(super) struct Recovery {
    phase: Phase,
    is_established: bool,
    /// The commits of earlier boots that this node knows of.
    own_commits: VersionVector,
    /// The timestamp of the last commit of this node on its disk.
    own_timestamp: HybridTimestamp,
    /// The commits of this node that peers know and it does not, until they are stable.
    forgotten: VersionVector,
    /// While some of those are unpublished: when that is overdue, and a cluster time before them.
    awaited_publication: Option<(Duration, u64)>,
    /// What must be visible here before the node is ready. A recovering node must also hold it.
    target: VersionVector,
    has_new_recovery: bool,
    /// Whether this boot has found its disk to be old or empty, in a cluster that had data.
    pub has_lost_disk: bool,
    /// Whether neither this disk nor any peer had data at the start.
    pub is_new_cluster: bool,
}

enum Phase {
    Starting(Greeting),
    /// `deadline` is `None` while the node is recovering.
    CatchingUp {
        deadline: Option<Duration>,
    },
    Ready,
}

struct Greeting {
    /// The other replicas that have not answered.
    replica_peers: BTreeSet<NodeId>,
    unanswered_nodes: BTreeSet<NodeId>,
    has_established_peer: bool,
    send_time: Duration,
    deadline: Duration,
}

/// The state outside recovery that its progress depends on.
pub(super) struct Progress<'a> {
    pub frontier: &'a Frontier,
    pub visible: &'a Choice,
    /// The commits that all local replicas hold.
    pub held: &'a VersionVector,
}

impl Recovery {
    pub fn new(
        context: &Context,
        recovered: &RecoveredState,
        frontier: &Frontier,
        own_timestamp: HybridTimestamp,
    ) -> Self {
        let own_origins =
            || recovered.origins.iter().filter(|(origin, _)| origin.get_node() == context.node);
        let target = own_origins().map(|(&origin, held)| {
            (origin, held.find_contiguous_end(frontier.get_sequence(origin)))
        });
        let mut own_commits: VersionVector =
            own_origins().map(|(&origin, held)| (origin, held.get_end())).collect();
        own_commits.join(&frontier.build_vector());
        Self {
            phase: Phase::Starting(Greeting::new(context)),
            is_established: recovered.checkpoint.is_established,
            own_commits,
            own_timestamp,
            forgotten: VersionVector::default(),
            awaited_publication: None,
            target: target.collect(),
            has_new_recovery: false,
            has_lost_disk: false,
            is_new_cluster: false,
        }
    }

    /// Greets the peers of a new layout state, if the node is still starting.
    pub fn adopt_topology(&mut self, context: &Context) {
        if let Phase::Starting(greeting) = &mut self.phase {
            *greeting = Greeting::new(context);
        }
    }

    /// Stops waiting for the peers that have not answered.
    pub fn trust_empty_disk(&mut self) {
        if let Phase::Starting(greeting) = &mut self.phase {
            greeting.replica_peers.clear();
            greeting.unanswered_nodes.clear();
        }
    }

    pub fn is_ready(&self) -> bool {
        matches!(self.phase, Phase::Ready)
    }

    pub fn is_recovering(&self) -> bool {
        matches!(self.phase, Phase::CatchingUp { deadline: None })
    }

    /// Returns whether a recovery has begun since the last call. It may already have ended.
    pub fn take_recovery_start(&mut self) -> bool {
        std::mem::take(&mut self.has_new_recovery)
    }

    pub fn is_established(&self) -> bool {
        self.is_established
    }

    /// `mirrored` has the unpublished commits of this node that `sender` holds.
    pub fn handle_reply(
        &mut self,
        context: &Context,
        sender: NodeId,
        is_established: bool,
        mirrored: &VersionVector,
    ) {
        let is_starting = matches!(self.phase, Phase::Starting(_));
        if let Phase::Starting(greeting) = &mut self.phase {
            greeting.unanswered_nodes.remove(&sender);
            greeting.replica_peers.remove(&sender);
            greeting.has_established_peer |= is_established;
        }
        for (origin, sequence) in mirrored.iter().filter(|end| !context.is_open_origin(end.0)) {
            if is_starting {
                self.target.advance_origin(origin, sequence);
            }
            self.record_own_commit(origin, sequence);
        }
    }

    /// Starts to recover if `frontier` shows that the disk, whose replicas all hold `held`, is old.
    pub fn check_disk(&mut self, context: &Context, frontier: &Frontier, held: &VersionVector) {
        let node = context.node;
        let is_of_earlier_boot =
            |origin: OriginId| origin.get_node() == node && !context.is_open_origin(origin);
        let is_lost = |(origin, entry): (OriginId, &Entry)| {
            (!entry.lagging.contains(node) && held.get_sequence(origin) < entry.sequence)
                || (is_of_earlier_boot(origin)
                    && self.own_commits.get_sequence(origin) < entry.sequence
                    && entry.timestamp.0.saturating_sub(self.own_timestamp.0)
                        > CRASH_TAIL_MICROSECONDS)
        };
        if self.is_established && frontier.iter().any(is_lost) {
            tracing::warn!(
                "the data directory lacks commits that this node has stored; recovering"
            );
            self.has_lost_disk = true;
            self.start_recovery(frontier);
        }
        for (origin, entry) in frontier.iter().filter(|(origin, _)| is_of_earlier_boot(*origin)) {
            self.record_own_commit(origin, entry.sequence);
        }
    }

    /// Stops answering queries until the replicas cover `frontier` again.
    pub fn start_recovery(&mut self, frontier: &Frontier) {
        self.is_established = false;
        if !matches!(self.phase, Phase::Starting(_)) {
            self.start_catching_up(frontier, None);
        }
    }

    /// Returns whether the client table covers all commits that this node has acknowledged, or `None`
    /// until its peers have answered. An established disk does not wait long for all of them.
    pub fn knows_clients(&self, now: Duration) -> Option<bool> {
        let is_informed = match &self.phase {
            Phase::Starting(greeting) => {
                let is_overdue = greeting.deadline + HANDSHAKE_INTERVAL <= now + PEER_TIMEOUT;
                self.is_established && greeting.has_established_peer && is_overdue
            }
            _ => true,
        };
        is_informed.then_some(self.forgotten.is_empty())
    }

    /// Returns whether the disk is known to be old or empty, or to lack commits of this node.
    pub fn may_have_lost_writes(&self) -> bool {
        !self.is_established || !self.forgotten.is_empty()
    }

    /// Returns the commits of this node that peers have reported, and its disk lacks.
    pub fn get_forgotten_commits(&self) -> &VersionVector {
        &self.forgotten
    }

    /// Returns the stable cut once it holds the commits of this node that its disk lacked. Their
    /// clients are unknown, so it stands for the last writes of every client. A disk that is old or
    /// empty does not wait for that, and uses the newest frontier whenever that has more of them.
    pub fn take_forgotten_cut(&mut self, progress: &Progress) -> Option<Cut> {
        if self.forgotten.is_empty() {
            return None;
        }
        let Progress { frontier, visible, .. } = progress;
        let mut published = frontier.build_vector();
        published.meet(&self.forgotten);
        if !self.is_established && !self.own_commits.covers(&published) {
            self.own_commits.join(&published);
            return Some(frontier.build_cut());
        }
        let valid = visible.newest.frontier.build_seals().select_valid_commits(&self.forgotten);
        visible.stable.frontier.covers(&valid).then(|| {
            self.own_commits.join(&std::mem::take(&mut self.forgotten));
            visible.stable.frontier.build_cut()
        })
    }

    /// Returns the cluster time since which forgotten commits have waited for `frontier`, if they are
    /// overdue. Their mirror reports a stall too, but it may be in another region. After the loss of a
    /// disk, each member that has not answered this boot may be the only mirror of further commits.
    pub fn detect_stall(
        &mut self,
        context: &mut Context,
        frontier: &Frontier,
        has_unanswered_nodes: bool,
    ) -> Option<u64> {
        if frontier.covers(&self.forgotten) && !(self.has_lost_disk && has_unanswered_nodes) {
            self.awaited_publication = None;
            return None;
        }
        let is_of_earlier_boot = |&(origin, _): &(OriginId, &Entry)| {
            origin.get_node() == context.node && !context.is_open_origin(origin)
        };
        let timestamps =
            frontier.iter().filter(is_of_earlier_boot).map(|(_, entry)| entry.timestamp.0);
        let &mut (deadline, start_time) = self.awaited_publication.get_or_insert_with(|| {
            (context.now + PUBLICATION_TIMEOUT, timestamps.max().unwrap_or(0))
        });
        context.is_due(deadline).then_some(start_time)
    }

    fn record_own_commit(&mut self, origin: OriginId, sequence: u64) {
        if self.own_commits.get_sequence(origin) < sequence {
            self.forgotten.advance_origin(origin, sequence);
        }
    }

    pub fn advance_phase(&mut self, context: &mut Context, progress: &Progress) {
        if let Phase::Starting(greeting) = &mut self.phase
            && greeting.advance_greeting(context, self.is_established)
        {
            let has_data = !self.target.is_empty() || progress.frontier.iter().next().is_some();
            self.is_new_cluster = !self.is_established && !has_data;
            let is_intact = self.is_established || !has_data;
            self.has_lost_disk |= !is_intact;
            self.start_catching_up(
                progress.frontier,
                is_intact.then_some(context.now + PUBLICATION_TIMEOUT),
            );
        }
        let Phase::CatchingUp { deadline } = self.phase else { return };
        let Choice { stable, newest, .. } = progress.visible;
        newest.frontier.build_seals().remove_void_commits(&mut self.target);
        let is_finished = match deadline {
            Some(deadline) => newest.frontier.covers(&self.target) || context.is_due(deadline),
            None => stable.frontier.covers(&self.target) && progress.held.covers(&self.target),
        };
        if is_finished {
            self.own_commits.join(&progress.frontier.build_vector());
            (self.phase, self.is_established) = (Phase::Ready, true);
        }
    }

    fn start_catching_up(&mut self, frontier: &Frontier, deadline: Option<Duration>) {
        self.target.join(&frontier.build_vector());
        self.has_new_recovery |= deadline.is_none() && !self.is_recovering();
        self.phase = Phase::CatchingUp { deadline };
    }
}

impl Greeting {
    fn new(context: &Context) -> Self {
        let partitions = context.topology.layout.list_node_partitions(context.node);
        let mut replica_peers: BTreeSet<_> =
            partitions.flat_map(|partition| partition.replicas.clone()).collect();
        replica_peers
            .retain(|&node| node != context.node && !context.topology.state.is_removed(node));
        let mirrors = context.peers.neighbors.iter().take(Lane::Live.get_mirror_count());
        let unanswered_nodes = replica_peers.iter().chain(mirrors).copied().collect();
        // Once nodes have been added, any of them may store this node's partitions.
        if context.topology.digest != 0 {
            replica_peers.extend(&context.peers.neighbors);
        }
        Self {
            unanswered_nodes,
            replica_peers,
            has_established_peer: false,
            send_time: Duration::ZERO,
            deadline: context.now + PEER_TIMEOUT,
        }
    }

    /// Greets the nodes that have not answered, and returns whether enough have.
    fn advance_greeting(&mut self, context: &mut Context, is_established: bool) -> bool {
        let is_trusted =
            is_established || self.has_established_peer || self.replica_peers.is_empty();
        let is_complete = self.unanswered_nodes.is_empty() || context.is_due(self.deadline);
        if is_trusted && is_complete {
            return true;
        }
        if context.is_due(self.send_time) {
            let interval = if is_complete { 5 * HANDSHAKE_INTERVAL } else { HANDSHAKE_INTERVAL };
            self.send_time = context.start_timer(interval);
            let others = context.peers.list_live_neighbors().filter(|_| is_complete);
            for node in
                self.unanswered_nodes.iter().copied().chain(others.choose(&mut context.random))
            {
                context.send_control_message(node, Message::Handshake { is_reaction: false });
            }
        }
        false
    }
}
