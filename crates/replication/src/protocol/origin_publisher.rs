//! The duties of a node for an origin whose log it holds: push, publish and serve demands.
//!
//! A node pushes its own origins, those of earlier boots included. A mirror stays passive while its
//! copy keeps being released. Otherwise it asks the origin's node, and takes over unless that node
//! answers that it pushes. Pushing and publishing are idempotent, so several holders may do both.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use rumordb_types::{ClientId, CommitId, NodeId, OriginId};

use super::chains::{MAX_DEPENDENCY_COUNT, PushedCommits};
use super::context::{Context, compute_backoff};
use super::deferrals::HeldCommits;
use super::frontier::{Entry, Frontier};
use super::held_ranges::{DeferredRun, HeldRanges};
use super::pusher::{Pusher, RoundUrgency};
use super::{Lane, LogRange, Message, SetId};
use crate::worker::{BuiltDeltas, DeltaRequest, Destination};

const ORIGIN_REQUEST_TIMEOUT: Duration = Duration::from_millis(500);
/// Late replies lengthen that timeout up to this.
const MAX_ORIGIN_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The time for which the delay of a node's reply applies to the requests about all its origins.
const REPLY_DELAY_LIFETIME: Duration = Duration::from_secs(10);
const FRONTIER_REQUEST_INTERVAL: Duration = Duration::from_secs(1);
/// The time that a slow link takes for each byte of a reply to a demand.
const REPLY_BYTE_DURATION: Duration = Duration::from_micros(10);
const MIN_REPLY_DURATION: Duration = Duration::from_millis(100);

pub(super) struct OriginPublisher {
    origin: OriginId,
    pub held: HeldRanges,
    /// It is `None` while a mirror is passive.
    pub pusher: Option<Pusher>,
    /// When a mirror next asks the origin's node.
    request_time: Duration,
    /// When a mirror takes over, unless the origin's node answers.
    takeover_time: Option<Duration>,
    /// When the oldest unanswered request was sent.
    unanswered_request_time: Option<Duration>,
    /// The sequence that each replica has demanded commits after.
    demands: BTreeMap<(SetId, NodeId, Lane), u64>,
    /// The last reply to each replica in another region.
    demand_replies: BTreeMap<(SetId, NodeId), DemandReply>,
    is_building: bool,
    /// Whether the commits come from a disk that has returned since the seal of the origin, if any.
    /// Other void commits may have been listed as conflicts for long, and been repeated by users.
    pub can_raise_seal: bool,
    /// The highest sequence that the log has failed to supply, which mirrors must push.
    pub unreadable_sequence: u64,
    /// The dependency that was last asked for, and when to ask again.
    awaited_dependency: Option<(CommitId, Duration)>,
    /// A sequence that awaits its publication, when that is overdue, and the cluster time at
    /// which the wait began.
    awaited_publication: Option<(u64, Duration, u64)>,
    delayed_sequences: DelayedSequences,
}

/// Applies [`Context::publication_delay`] to the sequences that have been pushed.
#[derive(Default)]
struct DelayedSequences {
    /// The highest that needs no further delay.
    due_sequence: u64,
    /// Higher ones in ascending order, each with the end of its delay.
    pending: VecDeque<(u64, Duration)>,
}

impl DelayedSequences {
    /// Returns the highest sequence up to `pushed` whose delay has ended.
    fn find_due_sequence(&mut self, context: &mut Context, pushed: u64) -> u64 {
        if pushed > self.pending.back().map_or(self.due_sequence, |&(sequence, _)| sequence) {
            self.pending.push_back((pushed, context.now + context.publication_delay));
        }
        while let Some((sequence, _)) = self.pending.pop_front_if(|(_, time)| context.is_due(*time))
        {
            self.due_sequence = self.due_sequence.max(sequence);
        }
        pushed.min(self.due_sequence)
    }
}

/// A reply that may still be on its way. Its replica repeats the demand meanwhile.
struct DemandReply {
    to: u64,
    repetition_count: u32,
    /// Its commits are not sent again before this time.
    repetition_time: Duration,
}

impl OriginPublisher {
    /// `is_open` says that this boot writes `origin`, so that no replica has any of it yet.
    pub fn new(context: &Context, origin: OriginId, held: HeldRanges, is_open: bool) -> Self {
        let is_own = origin.get_node() == context.node;
        Self {
            origin,
            held,
            pusher: is_own.then(|| Pusher::new(context, origin, is_open)),
            request_time: context.now + compute_stall_timeout(context),
            takeover_time: None,
            unanswered_request_time: None,
            demands: BTreeMap::new(),
            demand_replies: BTreeMap::new(),
            is_building: false,
            can_raise_seal: false,
            unreadable_sequence: 0,
            awaited_dependency: None,
            awaited_publication: None,
            delayed_sequences: DelayedSequences::default(),
        }
    }

    /// Forgets the commits up to `sequence`, which enough replicas hold. Returns whether any were.
    pub fn release_prefix(&mut self, context: &Context, sequence: u64) -> bool {
        let has_released = self.held.get_start().is_some_and(|from| from < sequence);
        if has_released {
            self.held.release_prefix(sequence);
            self.request_time = context.now + compute_stall_timeout(context);
        }
        has_released
    }

    /// Makes a mirror ask the origin's node at once, because that node has restarted.
    pub fn expedite_request(&mut self) {
        self.request_time = Duration::ZERO;
    }

    /// Pushes and publishes the commits up to `sequence` without delay.
    pub fn expedite_publication(&mut self, sequence: u64) {
        let (due_sequence, end) = (&mut self.delayed_sequences.due_sequence, self.held.get_end());
        *due_sequence = sequence.min(end).max(*due_sequence);
        self.pusher.iter_mut().for_each(Pusher::expedite_round);
    }

    /// A late reply also ends a takeover. Otherwise every mirror would push every origin of an overloaded node.
    pub fn handle_origin_reply(&mut self, context: &mut Context, is_pushing: bool) {
        if let Some(request_time) = self.unanswered_request_time.take() {
            let delay = (context.now - request_time, context.now + REPLY_DELAY_LIFETIME);
            context.origin_reply_delays.insert(self.origin.get_node(), delay);
            self.takeover_time = (!is_pushing).then_some(context.now);
            self.pusher.take_if(|_| is_pushing);
        }
    }

    /// Queues a demand. A repair leaves the sequences that are still being pushed to the push,
    /// so that a backlog crosses a healed link once.
    pub fn add_demand(
        &mut self,
        context: &Context,
        set: SetId,
        requester: NodeId,
        after: u64,
        is_repair: bool,
    ) {
        let is_pushing = self.pusher.as_mut().is_some_and(|pusher| match is_repair {
            true => pusher.get_position(set) <= after,
            false => pusher.expedite_backlog(context, set, after),
        });
        let is_sent = (self.demand_replies.get(&(set, requester)))
            .is_some_and(|reply| after < reply.to && context.now < reply.repetition_time);
        if self.held.find_contiguous_end(after) > after && !is_pushing && !is_sent {
            let lane = if is_repair { Lane::Bulk } else { Lane::Live };
            self.demands.insert((set, requester, lane), after);
        }
    }

    /// Handles the timeouts, and returns how soon this origin needs a round of pushes.
    pub fn prepare_round(&mut self, context: &mut Context) -> Option<RoundUrgency> {
        self.advance_takeover(context);
        self.pusher.as_mut()?.prepare_round(context, &self.held).filter(|_| !self.is_building)
    }

    /// Returns the deltas to build for the demands and, with `is_round_due`, for the prepared round.
    pub fn start_transfers(
        &mut self,
        context: &mut Context,
        is_round_due: bool,
    ) -> Option<DeltaRequest> {
        if self.is_building {
            return None;
        }
        let demands = std::mem::take(&mut self.demands).into_iter();
        let mut destinations: Vec<_> = demands
            .map(|((set, node, lane), after)| Destination {
                set,
                after,
                requester: Some((node, lane)),
                is_confirmed: None,
            })
            .collect();
        if let Some(pusher) = self.pusher.as_mut().filter(|_| is_round_due) {
            destinations.extend(pusher.start_round(context, &self.held));
        }
        self.is_building = !destinations.is_empty();
        let (origin, up_to) = (self.origin, self.held.get_end());
        self.is_building.then_some(DeltaRequest { origin, up_to, destinations })
    }

    fn advance_takeover(&mut self, context: &mut Context) {
        let (origin, is_own) = (self.origin, self.origin.get_node() == context.node);
        let Some(from) = self.held.get_start().filter(|_| !is_own) else { return };
        let is_down = || context.peers.is_down(context.topology.find_origin_owner(origin));
        if let Some(time) = &mut self.takeover_time
            && let Some(request_time) = self.unanswered_request_time.filter(|_| is_down())
        {
            *time = (request_time + ORIGIN_REQUEST_TIMEOUT).min(*time);
        }
        if self.takeover_time.is_some_and(|time| context.is_due(time)) {
            self.takeover_time = None;
            self.pusher.get_or_insert_with(|| Pusher::new(context, origin, false));
        }
        if context.is_due(self.request_time) {
            self.request_time = context.start_aligned_timer(compute_stall_timeout(context));
            let delay = context.origin_reply_delays.get(&origin.get_node());
            let delay = delay.filter(|(_, expiry_time)| context.now < *expiry_time);
            let timeout = delay
                .map_or(Duration::ZERO, |&(delay, _)| 2 * delay)
                .clamp(ORIGIN_REQUEST_TIMEOUT, MAX_ORIGIN_REQUEST_TIMEOUT);
            self.takeover_time.get_or_insert(context.start_timer(timeout));
            self.unanswered_request_time.get_or_insert(context.now);
            let (node, to) = (context.topology.find_origin_owner(origin), self.held.get_end());
            context.send_control_message(
                node,
                Message::OriginRequests(vec![LogRange { origin, from, to }]),
            );
        }
    }

    pub fn handle_built_deltas(
        &mut self,
        context: &mut Context,
        results: Vec<(Destination, Option<BuiltDeltas>)>,
    ) {
        self.is_building = false;
        for (Destination { set, after, requester, .. }, built) in results {
            if built.is_none() {
                self.unreadable_sequence = self.unreadable_sequence.max(after.saturating_add(1));
            }
            match (requester, built, &mut self.pusher) {
                (Some((node, lane)), Some(BuiltDeltas { payload, to, .. }), _) => {
                    self.record_demand_reply(context, (set, node), after..to, payload.get_size());
                    let class = lane.get_pull_class();
                    context.send_message(
                        node,
                        class,
                        Message::DemandReply { set, origin: self.origin, lane, payload },
                    );
                }
                (None, built, Some(pusher)) => pusher.handle_built_deltas(context, set, built),
                _ => {}
            }
        }
    }

    /// Delays the next reply with the same `sequences`, by their `size` and by the repetitions so far.
    fn record_demand_reply(
        &mut self,
        context: &Context,
        key: (SetId, NodeId),
        sequences: Range<u64>,
        size: usize,
    ) {
        if context.topology.get_distance(context.node, key.1) == 2 {
            let previous = self.demand_replies.get(&key).filter(|reply| sequences.start < reply.to);
            let repetition_count = previous.map_or(0, |reply| reply.repetition_count + 1);
            let duration = MIN_REPLY_DURATION + REPLY_BYTE_DURATION * size.min(1 << 20) as u32;
            let repetition_time = context.now + compute_backoff(duration, repetition_count);
            self.demand_replies
                .insert(key, DemandReply { to: sequences.end, repetition_count, repetition_time });
        }
    }

    /// Returns the last sequence that may have been acknowledged, among those that `node` holds.
    pub fn find_last_sequence(&self, node: NodeId, frontier: &Frontier) -> u64 {
        // A mirror confirms no batch after a gap.
        match self.origin.get_node() == node {
            true => self.held.get_end(),
            false => self.held.find_contiguous_end(frontier.get_sequence(self.origin)),
        }
    }

    /// Returns the cluster time since which commits that this node pushes have waited for `frontier`, if
    /// that is longer than ordinary staleness.
    pub fn detect_stall(&mut self, context: &mut Context, frontier: &Frontier) -> Option<u64> {
        let origin = self.origin;
        let end = self.find_last_sequence(context.node, frontier);
        let is_published = |sequence| frontier.covers_commit(CommitId { origin, sequence });
        if self.pusher.is_none() || end == 0 || is_published(end) {
            self.awaited_publication = None;
            return None;
        }
        self.awaited_publication.take_if(|(sequence, ..)| is_published(*sequence));
        let deadline = context.now
            + Lane::of_origin(origin).get_publication_slack()
            + compute_stall_timeout(context);
        // The commits of another boot or node have waited before this node began to push them.
        let first_timestamp = self.held.first_timestamp.filter(|_| !context.is_open_origin(origin));
        let start_time =
            first_timestamp.map_or(context.get_cluster_time(), |timestamp| timestamp.0);
        let &mut (_, deadline, start_time) =
            self.awaited_publication.get_or_insert((end, deadline, start_time));
        context.is_due(deadline).then_some(start_time)
    }

    /// Returns the commits that wait only for their dependencies, as many as fit in a message.
    pub fn describe_pushed_commits(
        &self,
        context: &Context,
        frontier: &Frontier,
    ) -> Option<PushedCommits> {
        let (published, pusher) = (frontier.get_sequence(self.origin), self.pusher.as_ref()?);
        let mut sequence = self
            .held
            .find_undeferred_end(published)
            .min(pusher.find_pushed_sequence(context, published)?);
        let (mut requirements, mut dependency_count) = (Vec::new(), 0);
        for (&after, commits) in self.held.list_requirements() {
            if after >= sequence || dependency_count >= MAX_DEPENDENCY_COUNT {
                sequence = sequence.min(after);
                break;
            }
            dependency_count += commits.len();
            requirements.push((after, commits.clone()));
        }
        (sequence > published).then(|| PushedCommits {
            sequence,
            timestamp: self.held.timestamp,
            lagging: pusher.collect_lagging_nodes(context, sequence),
            requirements,
        })
    }

    /// Iterates over the unpublished runs that this node pushes, each with its client. The commits of
    /// a sealed origin are no longer deferred: a cut that the seal satisfies would not publish them.
    pub fn list_deferred_runs(
        &mut self,
        frontier: &Frontier,
    ) -> impl Iterator<Item = (ClientId, &DeferredRun)> {
        let entry = frontier.get_entry(self.origin);
        let published =
            entry.map_or(0, |entry| if entry.is_sealed { u64::MAX } else { entry.sequence });
        self.held.remove_published_deferrals(published);
        let end = self.pusher.as_ref().map_or(0, |_| self.held.find_contiguous_end(published));
        self.held.list_deferred_runs(end)
    }

    /// Describes the commits up to sequence `end` for a round of `deferrals`.
    pub fn describe_commits(&self, context: &Context, end: u64) -> HeldCommits {
        let after = end.saturating_sub(1);
        let pusher = self.pusher.as_ref().filter(|pusher| {
            self.held.find_contiguous_end(after) >= end
                && pusher.find_pushed_sequence(context, after).is_some()
        });
        HeldCommits {
            ranges: self.held.list_ranges(),
            deferred_sequences: self.held.list_deferred_sequences(end),
            push_result: pusher
                .map(|pusher| (self.held.timestamp, pusher.collect_lagging_nodes(context, end))),
        }
    }

    /// Returns a new entry for `frontier`: the commits that every reachable replica set holds and
    /// whose dependencies `frontier` covers.
    pub fn build_entry(&mut self, context: &mut Context, frontier: &Frontier) -> Option<Entry> {
        let missing_dependency = self.held.find_missing_dependency(frontier);
        let published = frontier.get_sequence(self.origin);
        let end = self.held.find_undeferred_end(published);
        let is_new = !frontier.covers_commit(CommitId { origin: self.origin, sequence: end })
            || self.can_raise_seal;
        let pusher = self.pusher.as_ref().filter(|_| is_new && end > published)?;
        let mut sequence = end.min(pusher.find_pushed_sequence(context, published)?);
        if !context.publication_delay.is_zero() && Lane::of_origin(self.origin) == Lane::Live {
            sequence = self.delayed_sequences.find_due_sequence(context, sequence);
        }
        if let Some((last_sequence, dependency)) = missing_dependency
            && last_sequence < sequence
        {
            sequence = last_sequence;
            ask_for_dependency(context, &mut self.awaited_dependency, dependency);
        }
        (sequence > published).then(|| {
            let entry = frontier.get_entry(self.origin).cloned().unwrap_or_default();
            entry.build_successor(
                sequence,
                self.held.timestamp,
                pusher.collect_lagging_nodes(context, sequence),
            )
        })
    }
}

/// A session that alternates between nodes makes a chain of dependencies. Each link must be
/// published within one round trip, not one round of gossip, or the chain grows without bound.
fn ask_for_dependency(
    context: &mut Context,
    awaited: &mut Option<(CommitId, Duration)>,
    dependency: CommitId,
) {
    let node = context.topology.find_origin_owner(dependency.origin);
    let is_closed_here = || !context.is_open_origin(dependency.origin);
    if (node != context.node || is_closed_here())
        && awaited.is_none_or(|(commit, time)| commit != dependency || context.is_due(time))
    {
        *awaited = Some((dependency, context.start_timer(FRONTIER_REQUEST_INTERVAL)));
        context.send_control_message(node, Message::FrontierRequest(dependency));
    }
}

/// Returns how long a mirror's copy may stay unreleased before the mirror asks.
fn compute_stall_timeout(context: &Context) -> Duration {
    Duration::from_secs(1) + 3 * context.topology.push_interval
}
