//! Seals an origin whose log was lost with a disk, so that nothing waits for it forever.
//!
//! Whoever lacks a commit asks its origin's node. If that node has closed the origin and cannot
//! supply the commit, it takes an inventory of the logs, replicas and frontiers of *all* nodes. The
//! origin ends at the highest published sequence that some replica of every partition holds, unless
//! a log has the next commit. The seal is an entry of the frontier, and spreads with it.
//!
//! The later commits are void. They stay in the logs and replicas that have them (I8), but are
//! outside every cut, so no query sees a part of one. Storage lists their rows as conflicts. Their
//! DDL is void too, unless all replicas of a partition have already discarded the rows that it drops.
//!
//! The disk may return after all, in its node or in a dead one (`log_import`). Its commits then raise the seal.
//!
//! A commit that has been on two replicas of every partition, in two regions if there are several, is never
//! declared void. If those are lost too, one partition is unavailable, which must not hide the data of the others.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rumordb_types::{CommitId, NodeId, OriginId, PartitionId, Seals};
use serde::{Deserialize, Serialize};

use super::context::Context;
use super::frontier::{Entry, Frontier};
use super::{Lane, Message};
use crate::worker::Job;

/// The messages of the previous boot arrive, and mirrors take over, before an inventory starts.
const INVENTORY_DELAY: Duration = Duration::from_secs(3);
const RESEND_INTERVAL: Duration = Duration::from_secs(1);
const INVENTORY_TIMEOUT: Duration = Duration::from_secs(10);

/// How often the replicas are searched for unpublished commits.
const SEARCH_INTERVAL: Duration = Duration::from_secs(15);
/// The same for the consequences of void DDL. It is shorter than [`INVENTORY_DELAY`], so that the
/// catalog suits the rows that a seal makes visible.
const VOID_DDL_SEARCH_INTERVAL: Duration = Duration::from_secs(1);

/// What one node holds of one origin.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inventory {
    /// The ranges `(from, to]` in the node's log, and those that removed nodes offer to it.
    pub(super) log_ranges: Vec<(u64, u64)>,
    pub(super) replica_sequences: Vec<(PartitionId, u64)>,
    /// The sequence that has been on two replicas of every partition.
    pub(super) replicated_sequence: u64,
}

#[derive(Default)]
pub(super) struct Sealer {
    rounds: BTreeMap<OriginId, InventoryRound>,
    /// The seals that storage has been given.
    applied_seals: Seals,
    /// The first unpublished commit of each origin that this node knew of at the last search.
    unpublished: BTreeSet<CommitId>,
    search_time: Duration,
    void_ddl_search_time: Duration,
}

/// The collection of all nodes' inventories of one origin.
struct InventoryRound {
    id: u64,
    /// The highest sequence that a node has asked for.
    requested_sequence: u64,
    inventories: BTreeMap<NodeId, Inventory>,
    send_time: Duration,
    deadline: Duration,
}

impl Sealer {
    /// Records that a node waits for `commit`, whose origin this node has closed.
    pub fn start_round(&mut self, context: &mut Context, commit: CommitId) {
        let round = self.rounds.entry(commit.origin).or_insert_with(|| InventoryRound {
            id: context.generate_id(),
            requested_sequence: 0,
            inventories: BTreeMap::new(),
            send_time: context.now + INVENTORY_DELAY,
            deadline: context.now + INVENTORY_DELAY + INVENTORY_TIMEOUT,
        });
        round.requested_sequence = round.requested_sequence.max(commit.sequence);
    }

    /// Discards the inventories of `origin`. The next request for a lost commit starts a new round.
    pub fn cancel_round(&mut self, origin: OriginId) {
        self.rounds.remove(&origin);
    }

    pub fn handle_reply(&mut self, node: NodeId, id: u64, origin: OriginId, inventory: Inventory) {
        if let Some(round) = self.rounds.get_mut(&origin).filter(|round| round.id == id) {
            round.inventories.insert(node, inventory);
        }
    }

    /// Asks for the missing inventories, and returns the seals that the complete ones call for.
    /// `frontier` includes those of all nodes that have answered.
    pub fn advance_rounds(
        &mut self,
        context: &mut Context,
        frontier: &Frontier,
    ) -> Vec<(OriginId, Entry)> {
        let mut seals = Vec::new();
        self.rounds.retain(|&origin, round| {
            if context.topology.list_nodes().any(|node| !round.inventories.contains_key(&node)) {
                return round.ask_nodes(context, origin);
            }
            let published = frontier.get_entry(origin).cloned().unwrap_or_default();
            seals.extend(round.build_seal(context, origin, published).map(|seal| (origin, seal)));
            false
        });
        seals
    }

    /// Gives the commit that the last search has caused time to reach the replicas.
    pub fn postpone_void_ddl_search(&mut self, context: &mut Context) {
        self.void_ddl_search_time = context.start_timer(SEARCH_INTERVAL);
    }

    /// Passes `seals` to storage if they are new, and runs the periodic searches.
    pub fn advance_searches(
        &mut self,
        context: &mut Context,
        seals: &Seals,
        known_commits: impl Iterator<Item = (OriginId, u64)>,
        frontier: &Frontier,
    ) {
        if self.applied_seals != *seals || context.is_due(self.void_ddl_search_time) {
            self.void_ddl_search_time = context.start_timer(VOID_DDL_SEARCH_INTERVAL);
            self.applied_seals.clone_from(seals);
            context.run_job(Lane::Live, Job::ApplySeals(seals.clone()));
        }
        if context.is_due(self.search_time) {
            self.search_time = context.start_timer(SEARCH_INTERVAL);
            self.ask_for_unpublished_commits(context, known_commits, frontier);
        }
    }

    /// Asks about the `known_commits` that have been unpublished for a whole interval without their
    /// origin advancing, so that each is published or void in the end even if nothing depends on it.
    /// They must include every commit that this node can wait for: those of its replicas, those of its
    /// log, which may follow a damaged frame, and those that a mirror has reported and may have lost.
    fn ask_for_unpublished_commits(
        &mut self,
        context: &mut Context,
        known_commits: impl Iterator<Item = (OriginId, u64)>,
        frontier: &Frontier,
    ) {
        let unpublished = known_commits
            .filter(|&(origin, sequence)| !frontier.covers_commit(CommitId { origin, sequence }))
            .map(|(origin, _)| CommitId { origin, sequence: frontier.get_sequence(origin) + 1 });
        let previous = std::mem::replace(&mut self.unpublished, unpublished.collect());
        for &commit in previous.intersection(&self.unpublished) {
            let node = context.topology.find_origin_owner(commit.origin);
            context.send_control_message(node, Message::FrontierRequest(commit));
        }
    }
}

impl InventoryRound {
    /// Asks the nodes that have not answered, and returns whether they still can.
    fn ask_nodes(&mut self, context: &mut Context, origin: OriginId) -> bool {
        if !context.peers.states.down.is_empty() || context.is_due(self.deadline) {
            return false;
        }
        if context.is_due(self.send_time) {
            self.send_time = context.start_timer(RESEND_INTERVAL);
            let topology = context.topology.clone();
            for node in topology.list_nodes().filter(|node| !self.inventories.contains_key(node)) {
                let message = Message::InventoryRequest { id: self.id, origin };
                context.send_control_message(node, message);
            }
        }
        true
    }

    /// Returns the seal that replaces `published`, if the commit after its end is needed and lost.
    fn build_seal(&self, context: &Context, origin: OriginId, published: Entry) -> Option<Entry> {
        let inventories = || self.inventories.values();
        // While the nodes switch, queries read both layouts.
        let layouts = [&context.topology.state.current, &context.topology.layout];
        let partitions = layouts.into_iter().flat_map(|layout| &layout.partitions);
        let mut partition_ends: BTreeMap<_, _> =
            partitions.map(|partition| (partition.id, 0)).collect();
        for &(partition, sequence) in inventories().flat_map(|held| &held.replica_sequences) {
            partition_ends.entry(partition).and_modify(|end| *end = sequence.max(*end));
        }
        let end = published.sequence.min(*partition_ends.values().min()?);
        let highest = published.sequence.max(self.requested_sequence);
        let is_needed = partition_ends.into_values().chain([highest]).any(|other| other > end);
        let mut log_ranges = inventories().flat_map(|held| &held.log_ranges);
        let is_in_log = log_ranges.any(|&(from, to)| from <= end && end < to);
        let is_sealed = published.is_sealed && published.sequence == end;
        if !is_needed || is_in_log || is_sealed {
            return None;
        }
        if inventories().any(|held| held.replicated_sequence > end) {
            tracing::debug!(%origin, end, "not sealing an origin whose next commit was replicated");
            return None;
        }
        tracing::warn!(%origin, end, "the log of an origin is lost; its later commits are void");
        let lagging = self
            .inventories
            .iter()
            .filter(|(_, held)| held.replica_sequences.iter().any(|&(_, sequence)| sequence < end));
        let lagging = Arc::new(lagging.map(|(&node, _)| node).collect());
        Some(Entry { sequence: end, lagging, is_sealed: true, ..published })
    }
}
