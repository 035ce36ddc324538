//! Makes commits readable that were published after unreadable ones, and do not depend on them.
//!
//! Gossip merges whole frontiers. Once one has commits that the reachable replicas lack, so do all later
//! ones, and if the only holder of those commits fails, none becomes readable until it returns.
//!
//! So while its readable frontier is overdue, a node extends it by its own published commits whose
//! dependencies it already covers. It also sends that *partial frontier* to other nodes, which merge it
//! into theirs if the result is readable. Both steps keep a frontier causally closed.
//!
//! The commits of a client that alternates between nodes depend on each other. So a node also adds an own
//! commit together with its dependencies. Those form a cut unless one is deferred, which only its node
//! can tell, so the nodes also exchange the commits that are not.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use rumordb_types::{CommitId, HybridTimestamp, NodeId, OriginId, VersionVector};

use super::context::Context;
use super::frontier::{Entry, Frontier};
use super::retained::RetainedFrontiers;
use super::{Message, Protocol};
use crate::batch::Batch;

/// The readable frontier is overdue this long after a newer one was retained.
const EXTENSION_DELAY_MICROSECONDS: u64 = 2_000_000;
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(250);
const REFUSED_FRONTIER_RETENTION_TIME: Duration = Duration::from_secs(10);
const RECEIVER_COUNT: usize = 2;
/// The further requirements of an origin are joined with its last one.
const MAX_REQUIREMENT_COUNT: usize = 32;

#[derive(Debug, Default)]
pub(super) struct PartialFrontiers {
    /// For each origin of this node, the dependencies of its commits that are not stable, oldest first.
    /// The readable frontier can fall back to the stable one.
    requirements: BTreeMap<OriginId, VecDeque<Requirement>>,
    /// The commits that `requirements` describes. A mirror can publish later ones before they are acknowledged.
    acknowledged_commits: VersionVector,
    /// The last of those commits that is deferred, or whose batch the log no longer had at the boot.
    deferred_commits: VersionVector,
    /// The readable frontiers of other nodes, until the newest retained one includes them. Each comes
    /// with its sender's `undeferred_commits`.
    received: BTreeMap<NodeId, (Arc<Frontier>, VersionVector)>,
    /// For each region, one such frontier that was not yet readable, and when it expires. A node that
    /// slightly trails the sender could otherwise read none of its frontiers.
    refused: BTreeMap<Option<u16>, (Arc<Frontier>, VersionVector, Duration)>,
    /// Commits of any node, of which none outside `round_cut` is deferred.
    undeferred_commits: VersionVector,
    /// The readable frontier of the last round.
    round_cut: VersionVector,
    /// The highest timestamp among the commits by which this node has extended its frontier.
    extension_timestamp: HybridTimestamp,
    /// The timestamp of the oldest commit of this node that those have overtaken. Other nodes
    /// cannot derive it from the frontier.
    pub stall_start: Option<u64>,
    round_time: Duration,
}

/// The commits that a frontier must hold before it includes those of an origin after sequence `from`.
#[derive(Debug)]
struct Requirement {
    from: u64,
    /// The timestamp of the commit after `from`.
    timestamp: HybridTimestamp,
    commits: Arc<VersionVector>,
    /// The sequence with which `commits` form a cut, and its timestamp.
    end: (u64, HybridTimestamp),
}

impl PartialFrontiers {
    /// Records the dependencies of `batch`, which this node has committed, unless `is_stable` holds for them.
    pub fn add_batch(&mut self, batch: &Batch, is_stable: impl Fn(&VersionVector) -> bool) {
        let (origin, from) = (batch.origin, self.acknowledged_commits.get_sequence(batch.origin));
        // The log has second copies.
        if batch.get_end() <= from.max(batch.from) {
            return;
        }
        self.acknowledged_commits.advance_origin(origin, batch.get_end());
        // The closure lacks the writes that a deferred commit follows, so only a whole frontier may add it.
        let deferred_end = match batch.list_deferrals().next() {
            Some(_) => Some(batch.get_end()),
            None => (from < batch.from).then_some(batch.from),
        };
        let mut commits = batch.closure.clone();
        if let Some(sequence) = deferred_end {
            Arc::make_mut(&mut commits).advance_origin(origin, sequence);
            self.deferred_commits.advance_origin(origin, sequence);
        }
        let requirements = self.requirements.entry(origin).or_default();
        if requirements.len() >= MAX_REQUIREMENT_COUNT {
            requirements.pop_front_if(|first| is_stable(&first.commits));
        }
        let is_full = requirements.len() >= MAX_REQUIREMENT_COUNT;
        let end = (batch.get_end(), batch.get_timestamp());
        match requirements.back_mut() {
            Some(last) if Arc::ptr_eq(&last.commits, &commits) || last.commits == commits => {}
            _ if is_stable(&commits) => {}
            Some(last) if is_full => {
                Arc::make_mut(&mut last.commits).join(&commits);
                last.end = end;
            }
            _ => {
                let timestamp = batch.get_commit_timestamp(batch.from + 1);
                requirements.push_back(Requirement { from, timestamp, commits, end });
            }
        }
    }

    pub fn add_frontier(
        &mut self,
        sender: NodeId,
        frontier: Arc<Frontier>,
        undeferred: VersionVector,
    ) {
        self.received.entry(sender).or_insert((frontier, undeferred));
    }

    /// Merges the received frontiers that the newest one includes, and returns whether that added commits.
    fn merge_received_frontiers(
        &mut self,
        context: &Context,
        retained: &mut RetainedFrontiers,
    ) -> bool {
        let (choice, mut is_extended) = (retained.get_choice(), false);
        if !choice.readable.frontier.covers(&self.round_cut) {
            self.undeferred_commits = VersionVector::default();
        }
        let is_included = |_: &_, (other, _): &mut (Arc<Frontier>, _)| {
            choice.newest.frontier.includes_frontier(other)
        };
        let expiry_time = context.now + REFUSED_FRONTIER_RETENTION_TIME;
        let received =
            self.received.extract_if(.., is_included).map(|(sender, (frontier, undeferred))| {
                (context.topology.get_region(sender), (frontier, undeferred, expiry_time))
            });
        let refused = std::mem::take(&mut self.refused).into_iter().filter(
            |(_, (frontier, _, expiry_time))| {
                context.now < *expiry_time && choice.newest.frontier.includes_frontier(frontier)
            },
        );
        for (region, (frontier, undeferred, expiry_time)) in refused.chain(received) {
            is_extended |= retained.extend_readable_frontier(context, &frontier);
            if retained
                .get_choice()
                .readable
                .frontier
                .build_vector()
                .covers(&frontier.build_vector())
            {
                self.undeferred_commits.join(&undeferred);
            } else {
                self.refused.entry(region).or_insert((frontier, undeferred, expiry_time));
            }
        }
        is_extended
    }

    /// Adds own commits together with their dependencies, and returns whether there were any.
    fn add_dependent_commits(
        &mut self,
        context: &Context,
        retained: &mut RetainedFrontiers,
    ) -> bool {
        let choice = retained.get_choice();
        let (readable, seals) = (&choice.readable.frontier, choice.newest.frontier.build_seals());
        let own_commits = self.acknowledged_commits.iter().filter(|&(origin, _)| {
            self.deferred_commits.get_sequence(origin) <= readable.get_sequence(origin)
        });
        self.undeferred_commits = (self.undeferred_commits.iter().chain(own_commits))
            .filter(|&(origin, sequence)| readable.get_sequence(origin) < sequence)
            .collect();
        let mut is_extended = false;
        for (&origin, requirements) in &self.requirements {
            let build_addition =
                |Requirement { commits, end: (end, timestamp), .. }: &Requirement| {
                    let mut cut = VersionVector::clone(commits);
                    cut.advance_origin(origin, *end);
                    let cut = seals.select_valid_commits(&cut);
                    let missing = cut.iter().filter(|end| readable.get_sequence(end.0) < end.1);
                    let build_entry = |(origin, sequence)| {
                        let commit = CommitId { origin, sequence };
                        let entry = retained.find_unreadable_entry(commit)?;
                        let timestamp = entry.timestamp.min(*timestamp);
                        (!entry.is_sealed && self.undeferred_commits.contains_commit(commit))
                            .then(|| (origin, Entry { sequence, timestamp, ..entry.clone() }))
                    };
                    Some((missing.map(build_entry).collect::<Option<Frontier>>()?, *timestamp))
                };
            let additions: Vec<_> = requirements.iter().map_while(build_addition).collect();
            if let Some((_, timestamp)) = (additions.into_iter().rev())
                .find(|(addition, _)| retained.extend_readable_frontier(context, addition))
            {
                self.extension_timestamp = self.extension_timestamp.max(timestamp);
                is_extended = true;
            }
        }
        is_extended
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
        let interval = context.topology.get_gossip_interval().max(MIN_ROUND_INTERVAL);
        state.round_time = context.start_timer(context.scale_frontier_interval(interval));
        let retained = &mut checkpointer.retained;
        let choice = retained.get_choice();
        let is_overdue = self.recovery.is_ready()
            && choice.readable.superseded_time.is_some_and(|time| {
                context.unix_microseconds.abs_diff(time) > EXTENSION_DELAY_MICROSECONDS
            });
        if !is_overdue {
            state.received.clear();
            state.refused.clear();
        }
        let newest = &choice.newest.frontier;
        let mut is_extended = state.merge_received_frontiers(context, retained);
        is_extended |= is_overdue && state.add_dependent_commits(context, retained);
        let (readable, seals) =
            (retained.get_choice().readable.frontier.build_vector(), newest.build_seals());
        state.round_cut.clone_from(&readable);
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
                let undeferred = state.undeferred_commits.clone();
                let message = Message::PartialFrontier { frontier, undeferred, gossip };
                context.send_control_message(node, message);
            }
        }
        if is_extended {
            checkpointer.invalidate_choice();
        }
    }
}
