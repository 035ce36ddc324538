//! Makes commits readable that were published after unreadable ones, and do not depend on them.
//!
//! Gossip merges whole frontiers. Once one has commits that the reachable replicas lack, so do all later
//! ones, and if the only holder of those commits fails, none becomes readable until it returns.
//!
//! So while its readable frontier is overdue, a node extends it by its own published commits whose
//! dependencies it already covers. It also sends that *partial frontier* to other nodes, which merge it
//! into theirs if the result is readable. Both steps keep a frontier causally closed.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use rumordb_types::{HybridTimestamp, NodeId, OriginId, VersionVector};

use super::frontier::{Entry, Frontier};
use super::{Message, Protocol};
use crate::batch::Batch;

/// The readable frontier is overdue this long after a newer one was retained.
const EXTENSION_DELAY_MICROSECONDS: u64 = 2_000_000;
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(250);
const RECEIVER_COUNT: usize = 2;
/// The further requirements of an origin are joined with its last one.
const MAX_REQUIREMENT_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct PartialFrontiers {
    /// For each open origin, the dependencies of its commits that are not stable, oldest first. The
    /// readable frontier can fall back to the stable one.
    requirements: BTreeMap<OriginId, VecDeque<Requirement>>,
    /// The commits that `requirements` describes. A mirror can publish later ones before they are acknowledged.
    acknowledged_commits: VersionVector,
    /// The readable frontiers of other nodes, until the newest retained one includes them.
    received: BTreeMap<NodeId, Arc<Frontier>>,
    /// The highest timestamp among the commits by which this node has extended its frontier.
    extension_timestamp: HybridTimestamp,
    /// The wall-clock time of the oldest commit of this node that those have overtaken. Other nodes
    /// cannot derive it from the frontier.
    pub stall_start: Option<u64>,
    round_time: Duration,
}

/// The commits that a frontier must hold before it includes those of an origin after sequence `from`.
struct Requirement {
    from: u64,
    /// The timestamp of the commit after `from`.
    timestamp: HybridTimestamp,
    commits: Arc<VersionVector>,
}

impl PartialFrontiers {
    /// Records the dependencies of `batch`, the next one of an open origin, unless `stable` has them.
    pub fn add_batch(&mut self, batch: &Batch, stable: &VersionVector) {
        let requirements = self.requirements.entry(batch.origin).or_default();
        self.acknowledged_commits.advance_origin(batch.origin, batch.get_end());
        let mut commits = batch.closure.clone();
        // The closure lacks the writes that a deferred commit follows, so only a whole frontier may add it.
        if batch.list_deferrals().next().is_some() {
            Arc::make_mut(&mut commits).advance_origin(batch.origin, batch.get_end());
        }
        let is_full = requirements.len() >= MAX_REQUIREMENT_COUNT;
        match requirements.back_mut() {
            Some(last) if Arc::ptr_eq(&last.commits, &commits) => {}
            _ if stable.covers(&commits) => {}
            Some(last) if is_full => Arc::make_mut(&mut last.commits).join(&commits),
            _ => {
                let timestamp = batch.get_commit_timestamp(batch.from + 1);
                requirements.push_back(Requirement { from: batch.from, timestamp, commits });
            }
        }
    }

    pub fn add_frontier(&mut self, sender: NodeId, frontier: Arc<Frontier>) {
        self.received.entry(sender).or_insert(frontier);
    }
}

impl Protocol {
    pub(super) fn advance_partial_frontiers(&mut self) {
        let Self { context, checkpointer, partial_frontiers: state, .. } = self;
        let is_idle = || {
            checkpointer.visible.readable.superseded_time.is_none()
                && state.received.is_empty()
                && state.requirements.values().all(VecDeque::is_empty)
        };
        if is_idle() || !context.is_due(state.round_time) {
            return;
        }
        state.round_time =
            context.start_timer(context.topology.get_gossip_interval().max(MIN_ROUND_INTERVAL));
        let (retained, mut is_extended) = (&mut checkpointer.retained, false);
        let choice = retained.get_choice();
        let is_overdue = self.recovery.is_ready()
            && choice.readable.superseded_time.is_some_and(|time| {
                context.unix_microseconds.abs_diff(time) > EXTENSION_DELAY_MICROSECONDS
            });
        if !is_overdue {
            state.received.clear();
        }
        let newest = &choice.newest.frontier;
        for (_, frontier) in
            state.received.extract_if(.., |_, other| newest.includes_frontier(other))
        {
            is_extended |= retained.extend_readable_frontier(context, &frontier);
        }
        let (readable, seals) =
            (retained.get_choice().readable.frontier.build_vector(), newest.build_seals());
        let (stable, mut blocked_times) = (choice.stable.frontier.build_vector(), Vec::new());
        for (&origin, requirements) in &mut state.requirements {
            let is_covered = |requirement: &Requirement, vector: &VersionVector| {
                vector.covers(&seals.select_valid_commits(&requirement.commits))
            };
            while requirements.pop_front_if(|first| is_covered(first, &stable)).is_some() {}
            if !is_overdue {
                continue;
            }
            let missing =
                requirements.iter().find(|requirement| !is_covered(requirement, &readable));
            blocked_times.extend(missing.map(|requirement| requirement.timestamp.0));
            let limit_entry = |entry: Entry| match missing {
                Some(&Requirement { from, timestamp, .. }) if from < entry.sequence => {
                    Entry { sequence: from, timestamp, ..entry }
                }
                _ => entry,
            };
            is_extended |= (retained.list_unreadable_entries(origin).into_iter().map(limit_entry))
                .filter(|entry| !entry.is_sealed && entry.sequence > readable.get_sequence(origin))
                .filter(|entry| entry.sequence <= state.acknowledged_commits.get_sequence(origin))
                .any(|entry| {
                    let (timestamp, addition) =
                        (entry.timestamp, Frontier::from_iter([(origin, entry)]));
                    let is_added = retained.extend_readable_frontier(context, &addition);
                    if is_added {
                        state.extension_timestamp = state.extension_timestamp.max(timestamp);
                    }
                    is_added
                });
        }
        let is_overtaken =
            |time: &u64| time + EXTENSION_DELAY_MICROSECONDS < state.extension_timestamp.0;
        state.stall_start = blocked_times.into_iter().min().filter(is_overtaken);
        if is_overdue {
            let (frontier, peers) = (retained.get_choice().readable.frontier, &context.peers);
            let nodes = peers.list_live_neighbors().filter(|&node| peers.is_responsive(node));
            for node in nodes.sample(&mut context.random, RECEIVER_COUNT) {
                let (frontier, gossip) = (frontier.clone(), self.gossiper.get_state().clone());
                context.send_control_message(node, Message::PartialFrontier { frontier, gossip });
            }
        }
        if is_extended {
            checkpointer.invalidate_choice();
        }
    }
}
