//! Pushes the commits of one origin to every replica set.
//!
//! Each set has a stream with at most one push in flight. A push goes to the nearest responsive
//! replica, which forwards it and replies for the whole set. The stream advances once any replica
//! has applied it; the others are lagging, and catch up by anti-entropy. Rounds (`push_rounds`) start
//! once per push interval, at once after an idle period, and back to back while there is a backlog.
//!
//! Each working stream counts the weight that was committed and is not yet pushed. The writer waits
//! while that exceeds the window. A failure resets the count, so no write waits for a fault.

use std::collections::BTreeMap;
use std::time::Duration;

use rumordb_network::TrafficClass;
use rumordb_types::{NodeId, OriginId};

use super::context::{Context, compute_backoff};
use super::held_ranges::HeldRanges;
use super::message::{self, PushedRange};
use super::node_set::NodeSet;
use super::{Lane, Message, SetId};
use crate::worker::{BuiltDeltas, Destination};

/// Publishing stops waiting for a set after this many consecutive failures.
const MAX_AWAITED_FAILURE_COUNT: u32 = 5;
const INITIAL_BACKOFF: Duration = Duration::from_millis(25);

/// Failures lengthen the timeout of a push by at most this much.
const MAX_TIMEOUT_GROWTH: Duration = Duration::from_secs(15);

/// A smaller push always uses the live lane, whose short timeout notices a lost message quickly.
const MAX_SMALL_PUSH_WEIGHT: u64 = 16 << 10;

/// While the log holds unreleased commits, a set that has nothing to receive is asked for its
/// sequences this often: the only replica that held the commits may have lost its disk.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(10);

/// A query waits this long for a push of a backlog before it gets a copy of its own.
const DEMANDED_PUSH_TIMEOUT: Duration = Duration::from_secs(1);

/// How soon an origin needs a round.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum RoundUrgency {
    Regular,
    Immediate,
}

pub(super) struct Pusher {
    origin: OriginId,
    streams: BTreeMap<SetId, Stream>,
    /// The sets that the next round serves, as of the last call of [`Self::prepare_round`].
    ready_sets: Vec<SetId>,
    /// The result of that call. Each change of a stream removes it.
    last_scan: Option<Scan>,
    /// Whether the next round starts as soon as the previous one has ended.
    is_urgent: bool,
}

/// The result of a pass over all streams. With a hundred sets and many origins, a pass for each event
/// would take a third of the node's time.
#[derive(Clone, Copy)]
struct Scan {
    /// The last held sequence.
    end: u64,
    urgency: Option<RoundUrgency>,
    /// The earliest deadline of any stream.
    expiry_time: Option<Duration>,
}

struct Stream {
    /// The replicas, nearest first, with the last durable sequence that each reported.
    replicas: Vec<(NodeId, u64)>,
    /// The sequence that some replica holds. It is unknown for an origin of an earlier boot.
    position: Option<u64>,
    state: StreamState,
    failure_count: u32,
    /// The time that the last push took, if it used the live lane and exceeded the usual timeout. The next
    /// push gets twice as long, so that a replica which stays slow is not sent every range repeatedly.
    late_reply_delay: Duration,
    verification_time: Duration,
    unpushed_weight: u64,
    /// Whether the stream carries the backlog of an outage, which is reconciliation traffic.
    is_reconciling: bool,
    /// Whether a query waits for the next push, which the rate limit then does not delay.
    is_demanded: bool,
}

enum StreamState {
    Idle { retry_time: Duration },
    Building,
    Pushing(Push),
}

struct Push {
    id: u64,
    head: NodeId,
    router: Option<NodeId>,
    lane: Lane,
    start_time: Duration,
    request_time: Duration,
    timeout: Duration,
    deadline: Duration,
    /// The end of the pushed range. It is `None` for a push that only asks for the sequences.
    to: Option<u64>,
    weight: u64,
    is_partial: bool,
}

impl Pusher {
    pub fn new(context: &Context, origin: OriginId, is_open: bool) -> Self {
        let (streams, ready_sets) = Default::default();
        let mut pusher = Self { origin, streams, ready_sets, last_scan: None, is_urgent: false };
        pusher.open_streams(context, is_open.then_some(0));
        pusher
    }

    /// Keeps one stream for each set to which writes go. The new ones start at `position`.
    pub fn open_streams(&mut self, context: &Context, position: Option<u64>) {
        self.last_scan = None;
        let mut previous = std::mem::take(&mut self.streams);
        for (id, set) in context.topology.list_sets() {
            let mut replicas: Vec<_> = set.nodes.iter().map(|&node| (node, 0)).collect();
            let rotation = usize::from(context.node.0) % replicas.len();
            replicas.rotate_left(rotation);
            replicas.sort_by_key(|&(node, _)| context.topology.get_distance(context.node, node));
            let stream = Stream {
                replicas,
                position,
                state: StreamState::Idle { retry_time: Duration::ZERO },
                failure_count: 0,
                late_reply_delay: Duration::ZERO,
                verification_time: context.now + VERIFICATION_INTERVAL,
                unpushed_weight: 0,
                is_reconciling: false,
                is_demanded: false,
            };
            self.streams.insert(id, previous.remove(&id).unwrap_or(stream));
        }
    }

    pub fn get_position(&self, set: SetId) -> u64 {
        self.streams.get(&set).and_then(|stream| stream.position).unwrap_or(0)
    }

    pub fn get_unpushed_weight(&self) -> u64 {
        self.streams.values().map(|stream| stream.unpushed_weight).max().unwrap_or(0)
    }

    /// Records new commits of `weight`.
    pub fn add_unpushed_weight(&mut self, weight: u64) {
        self.last_scan = None;
        let is_working = |stream: &&mut Stream| stream.failure_count == 0 && !stream.is_reconciling;
        self.streams
            .values_mut()
            .filter(is_working)
            .for_each(|stream| stream.unpushed_weight += weight);
        let lane = Lane::of_origin(self.origin);
        self.is_urgent |=
            lane == Lane::Bulk || self.get_unpushed_weight() > lane.get_window_size() / 4;
    }

    pub fn expedite_round(&mut self) {
        self.last_scan = None;
        self.is_urgent = true;
    }

    /// Returns whether a working stream is bringing `set` a backlog from sequence `after` on. It then
    /// sends the rest without delay, so that a query's demand need not send it a second time.
    pub fn expedite_backlog(&mut self, context: &Context, set: SetId, after: u64) -> bool {
        self.last_scan = None;
        let Some(stream) = self.streams.get_mut(&set) else { return false };
        let is_stuck = matches!(&stream.state, StreamState::Pushing(push) if push.start_time + DEMANDED_PUSH_TIMEOUT <= context.now);
        let is_working = stream.is_reconciling
            && stream.failure_count == 0
            && !is_stuck
            && !stream.is_unreachable(context)
            && stream.position <= Some(after);
        stream.is_demanded |= is_working;
        is_working
    }

    /// Ends all backoffs, because a node has come back.
    pub fn reset_backoffs(&mut self) {
        self.last_scan = None;
        for stream in self.streams.values_mut() {
            if let StreamState::Idle { retry_time } = &mut stream.state {
                *retry_time = Duration::ZERO;
                stream.failure_count = 0;
            }
        }
    }

    /// Gives up the pushes whose replica is down or has missed its deadline.
    fn expire_pushes(&mut self, context: &mut Context) {
        for stream in self.streams.values_mut() {
            let StreamState::Pushing(push) = &mut stream.state else { continue };
            let is_down =
                [push.head].into_iter().chain(push.router).any(|node| context.peers.is_down(node));
            if is_down || context.is_due(push.deadline) {
                let silent_router =
                    push.router.filter(|&node| !context.has_router_replied(node, push.start_time));
                if !is_down {
                    context.suspect_node(silent_router.unwrap_or(push.head));
                }
                stream.record_failure(context);
                self.is_urgent = true;
            } else if push.lane == Lane::Bulk {
                context.watch_transfer(push.head, push.id, push.start_time, &mut push.request_time);
            }
        }
    }

    /// Makes the push `id` overdue.
    pub fn expire_push(&mut self, id: u64) {
        self.find_push(id).into_iter().for_each(|(push, _)| push.deadline = Duration::ZERO);
    }

    /// Postpones the deadline of the push `id`, which is still on its way. No write waits for that.
    pub fn extend_push(&mut self, context: &Context, id: u64) {
        let Some((push, unpushed_weight)) = self.find_push(id) else { return };
        push.deadline = context.now + push.timeout;
        if push.start_time + push.timeout <= context.now {
            *unpushed_weight = 0;
        }
    }

    /// Returns the push `id`, and the unpushed weight of its stream.
    fn find_push(&mut self, id: u64) -> Option<(&mut Push, &mut u64)> {
        self.last_scan = None;
        self.streams.values_mut().find_map(|stream| match &mut stream.state {
            StreamState::Pushing(push) if push.id == id => {
                Some((push, &mut stream.unpushed_weight))
            }
            _ => None,
        })
    }

    /// Finds the sets that lack commits of `held` and can take a push. Returns `None` without any.
    pub fn prepare_round(
        &mut self,
        context: &mut Context,
        held: &HeldRanges,
    ) -> Option<RoundUrgency> {
        let end = held.get_end();
        let is_current = |scan: &Scan| {
            scan.end == end
                && !context.peers.is_changed
                && scan.expiry_time.is_none_or(|time| context.now < time)
        };
        let scan = self.last_scan.filter(is_current).unwrap_or_else(|| {
            let wake_time = context.wake_time.take();
            let urgency = self.scan_streams(context, end);
            Scan { end, urgency, expiry_time: std::mem::replace(&mut context.wake_time, wake_time) }
        });
        scan.expiry_time.into_iter().for_each(|time| _ = context.is_due(time));
        self.last_scan.insert(scan).urgency
    }

    fn scan_streams(&mut self, context: &mut Context, end: u64) -> Option<RoundUrgency> {
        self.expire_pushes(context);
        self.ready_sets.clear();
        let (mut is_round_running, mut is_demanded) = (false, false);
        for (&set, stream) in &mut self.streams {
            is_round_running |= !matches!(stream.state, StreamState::Idle { .. });
            if stream.is_ready(context, end) {
                self.ready_sets.push(set);
                is_demanded |= stream.is_demanded;
            }
        }
        let is_immediate = is_demanded || (self.is_urgent && !is_round_running);
        let urgency = if is_immediate { RoundUrgency::Immediate } else { RoundUrgency::Regular };
        (!self.ready_sets.is_empty()).then_some(urgency)
    }

    /// Starts the prepared round, and returns the sets whose deltas must be built for it.
    pub fn start_round(&mut self, context: &mut Context, held: &HeldRanges) -> Vec<Destination> {
        self.last_scan = None;
        self.is_urgent &= self.ready_sets.is_empty();
        let mut destinations = Vec::new();
        for set in self.ready_sets.drain(..) {
            let Some(stream) = self.streams.get_mut(&set) else { continue };
            match stream.position.filter(|&position| held.find_contiguous_end(position) > position)
            {
                Some(after) => {
                    stream.state = StreamState::Building;
                    let is_confirmed =
                        context.is_open_origin(self.origin).then(|| stream.is_confirmed(context));
                    destinations.push(Destination { set, after, requester: None, is_confirmed });
                }
                None => stream.send_push(context, self.origin, set, None),
            }
        }
        destinations
    }

    pub fn handle_built_deltas(
        &mut self,
        context: &mut Context,
        set: SetId,
        built: Option<BuiltDeltas>,
    ) {
        self.last_scan = None;
        if let Some(stream) = self.streams.get_mut(&set)
            && matches!(stream.state, StreamState::Building)
        {
            stream.send_push(context, self.origin, set, built);
        }
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        set: SetId,
        id: u64,
        sequences: &[(NodeId, u64)],
    ) {
        self.last_scan = None;
        let Some(stream) = self.streams.get_mut(&set) else { return };
        let StreamState::Pushing(Push {
            id: expected_id,
            to,
            weight,
            is_partial,
            lane,
            start_time,
            ..
        }) = stream.state
        else {
            return;
        };
        if id != expected_id {
            return;
        }
        let delay = context.now - start_time;
        let is_late = lane == Lane::Live && delay > compute_timeout(context, lane, weight);
        stream.late_reply_delay = if is_late { delay } else { Duration::ZERO };
        let reported = stream.record_sequences(context, sequences);
        stream.verification_time = match to {
            Some(_) => context.now + VERIFICATION_INTERVAL,
            None => context.start_aligned_timer(VERIFICATION_INTERVAL),
        };
        if to.map_or(Some(reported) <= stream.position, |to| reported < to) {
            // If only a lagging replica has replied, no write waits for its backlog.
            stream.is_reconciling |= Some(reported) < stream.position;
            stream.position = Some(reported);
            stream.record_failure(context);
            return;
        }
        // A replica is ahead of the pushes after a demand, and the others still need that range.
        stream.position = Some(to.filter(|_| !is_partial).unwrap_or(reported));
        stream.state = StreamState::Idle { retry_time: Duration::ZERO };
        stream.failure_count = 0;
        // Repaying a backlog at half its weight slows the writer until the backlog is gone.
        stream.unpushed_weight =
            stream.unpushed_weight.saturating_sub(weight >> u32::from(is_partial));
        let is_caught_up = to.is_some() && !is_partial;
        stream.is_reconciling &= !is_caught_up;
        self.is_urgent |= !is_caught_up;
    }

    /// Returns the highest sequence that every set holds, except the sets that are unreachable.
    /// Returns `None` unless that exceeds `published`.
    pub fn find_pushed_sequence(&self, context: &Context, published: u64) -> Option<u64> {
        let is_awaited = |stream: &&Stream| {
            stream.failure_count < MAX_AWAITED_FAILURE_COUNT
                && stream.replicas.iter().any(|&(node, _)| context.peers.states.is_up(node))
        };
        self.streams.values().filter(is_awaited).try_fold(u64::MAX, |lowest, stream| {
            Some(lowest.min(stream.position.filter(|&position| position > published)?))
        })
    }

    /// Returns the nodes that may lack `sequence`. An unreachable member without replicas is among them,
    /// because it may still answer queries from those of an earlier layout.
    pub fn collect_lagging_nodes(&self, context: &Context, sequence: u64) -> NodeSet {
        let Context { topology, peers, .. } = context;
        let is_absent =
            |&node: &NodeId| peers.is_down(node) || topology.suspended_nodes.contains(node);
        let absent_nodes = topology.nodes_without_replicas.iter().copied().filter(is_absent);
        let replicas = self.streams.values().flat_map(|stream| &stream.replicas);
        let lagging_replicas = replicas.filter(|(_, reported)| *reported < sequence);
        lagging_replicas.map(|(node, _)| *node).chain(absent_nodes).collect()
    }
}

impl Stream {
    /// Returns whether the set lacks commits up to `end` and a push may start.
    fn is_ready(&mut self, context: &mut Context, end: u64) -> bool {
        let StreamState::Idle { retry_time } = self.state else { return false };
        if self.position.unwrap_or(0) >= end {
            (self.unpushed_weight, self.failure_count, self.is_reconciling) = (0, 0, false);
            if end == 0 || !context.is_due(self.verification_time) {
                return false;
            }
            self.position = None;
        }
        if self.is_unreachable(context) {
            (self.unpushed_weight, self.is_reconciling) = (0, true);
            return false;
        }
        context.is_due(retry_time)
            && (!self.is_reconciling
                || self.is_demanded
                || context.is_due(context.get_transfer_time(self.choose_head(context))))
    }

    /// Returns whether all replicas are down, so that no push starts. They may still have a proxy.
    fn is_unreachable(&self, context: &Context) -> bool {
        self.replicas.iter().all(|&(node, _)| context.peers.is_down(node))
    }

    /// Returns whether the last push has reached all replicas that are not down.
    fn is_confirmed(&self, context: &Context) -> bool {
        let mut replicas = self.replicas.iter().filter(|(node, _)| !context.peers.is_down(*node));
        self.failure_count == 0 && replicas.all(|&(_, reported)| Some(reported) >= self.position)
    }

    fn send_push(
        &mut self,
        context: &mut Context,
        origin: OriginId,
        set: SetId,
        built: Option<BuiltDeltas>,
    ) {
        let head = self.choose_head(context);
        let weight = built.as_ref().map_or(0, |built| built.weight);
        let size = built.as_ref().map_or(0, |built| built.payload.get_size());
        let (lane, class) = if weight <= MAX_SMALL_PUSH_WEIGHT {
            (Lane::Live, TrafficClass::Delta)
        } else if self.is_reconciling {
            context.charge_transfer(head, context.now, size);
            (Lane::Bulk, TrafficClass::Reconciliation)
        } else {
            let lane = Lane::of_origin(origin);
            (lane, lane.select_class(TrafficClass::Delta))
        };
        let timeout = compute_timeout(context, lane, weight);
        let timeout = (timeout * (1 + self.failure_count.min(4)))
            .max(2 * self.late_reply_delay)
            .min(timeout + MAX_TIMEOUT_GROWTH);
        let push = Push {
            id: context.generate_id(),
            head,
            router: context
                .find_router(head, size)
                .filter(|_| lane == Lane::Live && self.failure_count == 0),
            lane,
            start_time: context.now,
            request_time: Duration::ZERO,
            timeout,
            deadline: context.start_timer(timeout),
            to: built.as_ref().map(|built| built.to),
            weight,
            is_partial: built.as_ref().is_some_and(|built| built.is_partial),
        };
        let range = PushedRange {
            origin,
            from: push.to.and(self.position).unwrap_or(0),
            to: push.to.unwrap_or(0),
            payload: built.map(|built| built.payload),
        };
        let content = message::Push { id: push.id, set, lane, range };
        let message = match push.router {
            Some(_) => Message::RoutedPushes(vec![(head, content)]),
            None => Message::Pushes(vec![content]),
        };
        context.send_message(push.router.unwrap_or(head), class, message);
        self.state = StreamState::Pushing(push);
        self.is_demanded = false;
    }

    /// Returns the nearest responsive replica. After failures the live replicas take turns.
    fn choose_head(&self, context: &Context) -> NodeId {
        let mut nodes: Vec<_> = self.replicas.iter().map(|&(node, _)| node).collect();
        let rotation = self.failure_count as usize % nodes.len();
        nodes.rotate_left(rotation);
        let get_rank =
            |&node: &NodeId| (context.peers.is_down(node), !context.peers.is_responsive(node));
        nodes.into_iter().min_by_key(get_rank).unwrap_or(context.node)
    }

    /// Stores `sequences`, and returns the highest sequence of a replica that is not down.
    fn record_sequences(&mut self, context: &Context, sequences: &[(NodeId, u64)]) -> u64 {
        let mut highest = 0;
        for (node, reported) in &mut self.replicas {
            let sequence = sequences.iter().find(|(other, _)| other == node);
            *reported = sequence.map_or(*reported, |&(_, sequence)| sequence);
            if sequence.is_some() || context.peers.is_responsive(*node) {
                highest = highest.max(*reported);
            }
        }
        highest
    }

    fn record_failure(&mut self, context: &Context) {
        let backoff = compute_backoff(INITIAL_BACKOFF, self.failure_count);
        self.state = StreamState::Idle { retry_time: context.now + backoff };
        self.failure_count += 1;
        self.unpushed_weight = 0;
    }
}

/// Returns the timeout of a push of `weight` to a replica set without failures or late replies.
fn compute_timeout(context: &Context, lane: Lane, weight: u64) -> Duration {
    lane.get_forward_timeout()
        + lane.get_mirror_timeout(4 * weight)
        + context.topology.push_interval
}
