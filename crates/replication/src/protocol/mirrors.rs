//! The second copy of each batch (I1).
//!
//! A batch goes to the nearest responsive node, and one reply completes it. If that reply is a few
//! milliseconds later than the local write, the live lane hedges: the waiting batches, and for a
//! while the new ones, also go to the next node. A mirror is replaced once it is suspected. If
//! neither replies within one short timeout, a search probes a sample of nodes and then all of them,
//! and the first to answer take the waiting batches. Only if none answers is the node isolated: it
//! then acknowledges alone until any node answers again.
//!
//! A probe waits for the receiver's disk, and for the batches before it on the link. So a search also
//! sends pings, which wait for neither. While those are answered, the node is connected and keeps waiting.
//! In the live lane, the timeout of that wait includes the time that a batch has spent behind earlier ones.
//!
//! A seal voids everything after the first lost commit of an origin, so a copy counts only if all
//! earlier batches have one. A mirror therefore confirms a prefix of the origin, and gets the earlier
//! batches that it lacks for that. These include the batches that were acknowledged alone, up to the
//! weight of one transfer. No commit waits for a larger backlog: its origins are abandoned, and the
//! commits that start after the isolation use new ones (`origins`).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use rumordb_network::TrafficClass;
use rumordb_types::{CommitId, NodeId};

use super::context::Context;
use super::{Lane, Message};
use crate::CommitFence;
use crate::batch::Batch;

/// The delay of a hedge doubles whenever the first mirror still replies first, and else halves. If all
/// nodes are busy, hedges would only double their load.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(8);
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(128);
/// How long new batches go to two mirrors after a hedge.
const HEDGE_DURATION: Duration = Duration::from_millis(50);

const SAMPLE_SIZE: usize = 8;
const SAMPLE_TIMEOUT: Duration = Duration::from_millis(250);
/// With the timeout of the mirrors, this keeps the first commit of an isolation under one second.
const SEARCH_TIMEOUT: Duration = Duration::from_millis(700);
/// The shortest time between early searches, and the time for which an unanswered one counts.
const EARLY_SEARCH_INTERVAL: Duration = Duration::from_secs(2);

/// Nodes may answer probes and still lose every batch. A batch waits for this many searches.
const MAX_SEARCH_COUNT: u32 = 8;

/// How long a batch waits for a mirror while other nodes answer pings. A write takes at most 5 s on a
/// disk that does not count as hung, and the batch may arrive during another one.
const CONNECTED_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the answer to a ping counts. A saturated link can lose or delay the next few.
const PING_VALIDITY: Duration = Duration::from_secs(2);

/// An isolation with more batches abandons their origins, whatever their weight.
const MAX_BACKLOG_BATCH_COUNT: usize = 4096;

pub(super) struct Mirrors {
    lane: Lane,
    /// The batches without a confirmed copy, oldest first, except those of abandoned origins.
    batches: VecDeque<UnconfirmedBatch>,
    /// Whether the current origins have unconfirmed batches that `batches` lacks.
    is_abandoned: bool,
    hedge_delay: Duration,
    hedge_end: Duration,
    /// When each mirror is overdue, unless it replies to anything.
    reply_deadlines: BTreeMap<NodeId, Duration>,
    /// The wait for the oldest batch. It starts once that batch is durable locally.
    wait: Option<Wait>,
    /// The start of the latest search, and whether no node has answered since.
    search: Option<(Duration, bool)>,
    /// Set while the oldest batch is older than `CONNECTED_TIMEOUT`: the time at which the node isolates itself.
    isolation_deadline: Option<Duration>,
}

struct UnconfirmedBatch {
    batch: Arc<Batch>,
    weight: u64,
    send_time: Duration,
    /// The nodes to which it is on its way.
    receivers: Vec<NodeId>,
    is_acknowledged: bool,
    /// That of its only commit, until the wait for a mirror has ended.
    fence: Option<CommitFence>,
    /// Whether one wait has ended without a mirror, if it has a fence.
    has_waited: bool,
}

struct Wait {
    start_time: Duration,
    /// The only mirror of the batch before a hedge, until any mirror confirms the batch.
    late_mirror: Option<(NodeId, CommitId)>,
    phase: Phase,
    deadline: Duration,
    search_count: u32,
    /// The number of answers to the current search that still get the waiting batches.
    vacancy_count: usize,
    /// The last node that has answered a ping, and until when that shows that this node is connected.
    ping_reply: Option<(NodeId, Duration)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Mirrors,
    Sample,
    AllNodes,
}

impl Mirrors {
    pub fn new(lane: Lane) -> Self {
        let (batches, hedge_end, reply_deadlines) = Default::default();
        Self {
            lane,
            batches,
            is_abandoned: false,
            hedge_delay: MIN_HEDGE_DELAY,
            hedge_end,
            reply_deadlines,
            wait: None,
            search: None,
            isolation_deadline: None,
        }
    }

    /// Returns whether an isolation has ended that abandoned the origins. New ones must replace them.
    pub fn take_abandonment(&mut self, context: &Context) -> bool {
        !context.peers.is_alone() && std::mem::take(&mut self.is_abandoned)
    }

    pub fn send_batch(
        &mut self,
        context: &mut Context,
        batch: Arc<Batch>,
        fence: Option<CommitFence>,
    ) {
        if self.is_abandoned {
            return;
        }
        let now = context.now;
        for (node, _) in self.reply_deadlines.extract_if(.., |_, deadline| *deadline <= now) {
            context.suspect_node(node);
        }
        let (weight, receivers) = (batch.get_weight(), Vec::new());
        self.batches.push_back(UnconfirmedBatch {
            batch,
            weight,
            send_time: now,
            receivers,
            is_acknowledged: false,
            fence,
            has_waited: false,
        });
        let mut mirrors = self.choose_mirrors(context);
        if now >= self.hedge_end {
            mirrors.truncate(1);
        }
        let index = self.batches.len() - 1;
        for node in context.list_followers() {
            if self.lane == Lane::Live && !mirrors.contains(&node) {
                self.send_mirror_message(context, node, index);
            }
        }
        mirrors.into_iter().for_each(|node| self.send_copy(context, node, index));
    }

    fn choose_mirrors(&self, context: &Context) -> Vec<NodeId> {
        let peers = &context.peers;
        let responsive = peers.list_live_neighbors().filter(|&node| peers.is_responsive(node));
        let suspected = peers.list_live_neighbors().filter(|&node| !peers.is_responsive(node));
        responsive.chain(suspected).take(self.lane.get_mirror_count()).collect()
    }

    /// Sends each batch that waits for its only mirror to another one.
    fn hedge_batches(&mut self, context: &mut Context) {
        for index in 0..self.batches.len() {
            let UnconfirmedBatch { receivers, is_acknowledged, .. } = &self.batches[index];
            if !is_acknowledged
                && receivers.len() < self.lane.get_mirror_count()
                && let Some(&node) =
                    self.choose_mirrors(context).iter().find(|node| !receivers.contains(node))
            {
                self.hedge_end = context.now + HEDGE_DURATION;
                self.send_copy(context, node, index);
            }
        }
    }

    fn send_copy(&mut self, context: &mut Context, node: NodeId, index: usize) {
        let UnconfirmedBatch { batch, receivers, .. } = &mut self.batches[index];
        receivers.push(node);
        context.add_mirror(node, CommitId { origin: batch.origin, sequence: batch.get_end() });
        let timeout = 2 * self.lane.get_mirror_timeout(self.batches[index].weight);
        self.reply_deadlines.entry(node).or_insert(context.now + timeout);
        self.send_mirror_message(context, node, index);
    }

    fn send_mirror_message(&self, context: &mut Context, node: NodeId, index: usize) {
        let batch = self.batches[index].batch.clone();
        let oldest = self.batches.iter().find(|other| other.batch.origin == batch.origin);
        let confirmed_sequence = oldest.map_or(batch.from, |oldest| oldest.batch.from);
        let class = self.lane.select_class(TrafficClass::Commit);
        let message = match self.batches[index].fence {
            Some(fence) => Message::FencedMirror { batch, confirmed_sequence, fence_id: fence.id },
            None => Message::Mirror { batch, confirmed_sequence },
        };
        context.send_message(node, class, message);
    }

    /// Returns whether a mirror has stored `batch`, for which [`Self::complete_batch`] has just returned true.
    pub fn is_confirmed(&self, batch: &Arc<Batch>) -> bool {
        !self.is_abandoned && !self.batches.iter().any(|other| Arc::ptr_eq(&other.batch, batch))
    }

    /// Stops sending `batch`, the only unacknowledged one.
    pub fn remove_batch(&mut self, batch: &Arc<Batch>) {
        self.batches.retain(|other| !Arc::ptr_eq(&other.batch, batch));
        self.reply_deadlines.clear();
        (self.wait, self.isolation_deadline) = (None, None);
    }

    /// Confirms the batches up to `end`, and sends `node` the predecessors of its other ones.
    pub fn handle_reply(&mut self, context: &mut Context, node: NodeId, end: CommitId) {
        self.reply_deadlines.remove(&node);
        context.peers.is_isolated = false;
        self.record_answer();
        self.adapt_hedge_delay(node, end);
        let has_origin = |other: &UnconfirmedBatch| other.batch.origin == end.origin;
        self.batches.retain(|other| !has_origin(other) || other.batch.get_end() > end.sequence);
        let is_sent = |other: &UnconfirmedBatch| other.receivers.contains(&node);
        let last_index = self.batches.iter().rposition(|other| has_origin(other) && is_sent(other));
        for index in 0..last_index.unwrap_or(0) {
            if has_origin(&self.batches[index]) && !is_sent(&self.batches[index]) {
                self.send_copy(context, node, index);
            }
        }
    }

    fn adapt_hedge_delay(&mut self, node: NodeId, end: CommitId) {
        let is_confirmed = |(_, awaited): &mut (_, CommitId)| {
            awaited.origin == end.origin && awaited.sequence <= end.sequence
        };
        let wait = self.wait.as_mut();
        if let Some((mirror, _)) = wait.and_then(|wait| wait.late_mirror.take_if(is_confirmed)) {
            let delay = if mirror == node { self.hedge_delay * 2 } else { self.hedge_delay / 2 };
            self.hedge_delay = delay.clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY);
        }
    }

    /// Starts a search before the commit of a transaction whose read is late, so that an isolated
    /// node waits for both at the same time.
    pub fn search_early(&mut self, context: &mut Context) {
        if self.search.is_none_or(|(time, _)| time + EARLY_SEARCH_INTERVAL <= context.now) {
            self.search = Some((context.now, true));
            send_probes(context, Phase::Sample);
        }
    }

    fn record_answer(&mut self) {
        self.search = self.search.map(|(time, _)| (time, false));
    }

    pub fn handle_ping_reply(&mut self, context: &Context, node: NodeId) {
        if let Some(wait) = self.wait.as_mut().filter(|wait| wait.search_count > 0) {
            wait.ping_reply = Some((node, context.now + PING_VALIDITY));
        }
    }

    pub fn handle_probe_reply(&mut self, context: &mut Context, node: NodeId) {
        self.record_answer();
        let Some(wait) = self.wait.as_mut().filter(|wait| wait.vacancy_count > 0) else { return };
        wait.vacancy_count -= 1;
        wait.phase = Phase::Mirrors;
        wait.deadline = context.now + self.lane.get_mirror_timeout(sum_weights(&self.batches));
        (0..self.batches.len()).for_each(|index| self.send_copy(context, node, index));
    }

    /// Returns whether `batch`, the oldest unacknowledged one, may be acknowledged. It must be
    /// durable locally, unless its local write waits for this result.
    pub fn complete_batch(&mut self, context: &mut Context, batch: &Arc<Batch>) -> bool {
        if let Some(index) = self.batches.iter().rposition(|other| Arc::ptr_eq(&other.batch, batch))
        {
            // An isolation may be outdated, or the result of a pause. So a fenced batch waits twice in any case.
            let is_fenced = self.batches[index].fence.is_some();
            if !((context.peers.is_alone() && !is_fenced) || self.advance_wait(context, index)) {
                return false;
            } else if is_fenced && !std::mem::replace(&mut self.batches[index].has_waited, true) {
                (self.wait, self.isolation_deadline) = (None, None);
                return self.complete_batch(context, batch);
            }
            self.batches[index].fence = None;
            self.batches[index].is_acknowledged = true;
            self.batches[index].receivers.clear();
            if index >= MAX_BACKLOG_BATCH_COUNT
                || sum_weights(self.batches.range(..=index))
                    > self.lane.get_transfer_size(context.buffer_size)
            {
                self.batches.clear();
                self.is_abandoned = true;
            }
        }
        // Quick replies show that the nodes are no longer busy.
        if self.wait.take().is_none_or(|wait| context.now < wait.start_time + MIN_HEDGE_DELAY) {
            self.hedge_delay = MIN_HEDGE_DELAY.max(self.hedge_delay * 7 / 8);
        }
        true
    }

    /// Returns whether the oldest batch, now the one at `index`, has exceeded `CONNECTED_TIMEOUT` for
    /// `SEARCH_TIMEOUT`. In that interval, a process that was paused receives the pending replies.
    fn check_send_timeout(&mut self, context: &mut Context, index: usize) -> bool {
        if !context.is_due(self.batches[index].send_time + CONNECTED_TIMEOUT) {
            self.isolation_deadline = None;
            return false;
        }
        context.is_due(*self.isolation_deadline.get_or_insert(context.now + SEARCH_TIMEOUT))
    }

    /// Returns whether the wait for the batch at `index` has ended without a mirror.
    fn advance_wait(&mut self, context: &mut Context, index: usize) -> bool {
        if self.lane == Lane::Live && self.check_send_timeout(context, index) {
            isolate_node(context);
            return true;
        }
        let wait = self.wait.get_or_insert_with(|| {
            let weight = sum_weights(self.batches.range(..=index));
            Wait {
                start_time: context.now,
                late_mirror: None,
                phase: Phase::Mirrors,
                deadline: context.now + self.lane.get_mirror_timeout(weight),
                search_count: 0,
                vacancy_count: 0,
                ping_reply: None,
            }
        });
        if context.is_due(wait.start_time + self.hedge_delay) {
            let UnconfirmedBatch { batch, receivers, .. } = &self.batches[index];
            if let [node] = receivers[..] {
                wait.late_mirror =
                    Some((node, CommitId { origin: batch.origin, sequence: batch.get_end() }));
            }
            self.hedge_batches(context);
        }
        let Some(wait) = &mut self.wait else { return false };
        let search_time = self.search.and_then(|(time, is_unanswered)| {
            (is_unanswered && context.now < time + EARLY_SEARCH_INTERVAL).then_some(time)
        });
        let has_sample_failed =
            search_time.is_some_and(|time| context.is_due(time + SAMPLE_TIMEOUT));
        if !(context.is_due(wait.deadline) || has_sample_failed && wait.phase == Phase::Mirrors) {
            return false;
        }
        if wait.phase == Phase::AllNodes || wait.search_count == MAX_SEARCH_COUNT {
            if let Some((node, expiry_time)) = wait.ping_reply
                && context.now < expiry_time.min(wait.start_time + CONNECTED_TIMEOUT)
            {
                (wait.phase, wait.deadline) =
                    (Phase::AllNodes, context.start_timer(SAMPLE_TIMEOUT));
                context.send_control_message(node, Message::Ping);
                return false;
            }
            isolate_node(context);
            return true;
        }
        std::mem::take(&mut self.reply_deadlines)
            .into_keys()
            .for_each(|node| context.suspect_node(node));
        wait.vacancy_count = self.lane.get_mirror_count();
        wait.search_count += u32::from(wait.phase == Phase::Mirrors);
        let search_time = search_time.unwrap_or(context.now);
        self.search = Some((search_time, true));
        let needs_sample =
            !has_sample_failed && context.peers.list_live_neighbors().count() > 2 * SAMPLE_SIZE;
        let remaining_time = (search_time + SEARCH_TIMEOUT).saturating_sub(context.now);
        (wait.phase, wait.deadline) = match wait.phase {
            Phase::Mirrors if needs_sample => (Phase::Sample, context.start_timer(SAMPLE_TIMEOUT)),
            _ => (Phase::AllNodes, context.start_timer(remaining_time.max(SAMPLE_TIMEOUT))),
        };
        send_probes(context, wait.phase);
        false
    }
}

/// Suspects all live nodes, and acknowledges commits without a mirror until one of them answers.
fn isolate_node(context: &mut Context) {
    tracing::warn!("no node responds; acknowledging commits with one copy");
    let nodes: Vec<_> = context.peers.list_live_neighbors().collect();
    nodes.into_iter().for_each(|node| context.suspect_node(node));
    context.peers.is_isolated = true;
}

/// Probes all live nodes or, in [`Phase::Sample`], the nearest and as many others.
fn send_probes(context: &mut Context, phase: Phase) {
    let mut nodes: Vec<_> = context.peers.list_live_neighbors().collect();
    if phase == Phase::Sample && nodes.len() > 2 * SAMPLE_SIZE {
        let distant_nodes = nodes.split_off(SAMPLE_SIZE).into_iter();
        nodes.extend(distant_nodes.sample(&mut context.random, SAMPLE_SIZE));
    }
    for node in nodes {
        context.send_message(node, TrafficClass::Commit, Message::Probe);
        context.send_control_message(node, Message::Ping);
    }
}

fn sum_weights<'a>(batches: impl IntoIterator<Item = &'a UnconfirmedBatch>) -> u64 {
    batches.into_iter().map(|batch| batch.weight).sum()
}
