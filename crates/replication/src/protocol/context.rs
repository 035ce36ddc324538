//! What every part of the state machine shares: the time, the peers, randomness and the outputs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rumordb_network::TrafficClass;
use rumordb_types::{HybridTimestamp, NodeId, OriginId, PartitionId, SqlResult};

use super::clients::{ClientRoutes, MirrorReporter};
use super::clocks::{Clocks, StoredClock};
use super::followers::Followers;
use super::node_set::NodeSet;
use super::peers::Peers;
use super::proxies::{Proxies, can_use_proxy};
use super::push_routes::Grid;
use super::rate_limiter::RateLimiter;
use super::{Action, Lane, Message, RequestId, Response, SetId, Time, Topology};
use crate::worker::Job;
use crate::{LayoutPhase, MirrorPlacement, ReplicationOptions};

/// The id of the requests that the state machine makes itself, which get no response.
pub(super) const INTERNAL_REQUEST: RequestId = RequestId::MAX;

const TRANSFER_REQUEST_INTERVAL: Duration = Duration::from_secs(1);
/// Limits each kind of repeated request to 100 a second, in a cluster of any size.
const INTERVAL_PER_REQUEST: Duration = Duration::from_millis(10);

/// While a publication is overdue, each this many origins add one interval between messages with a frontier.
const ORIGINS_PER_INTERVAL: usize = 1000;
const MAX_FRONTIER_INTERVAL_FACTOR: usize = 4;

pub(super) struct Context {
    pub node: NodeId,
    pub open_origins: BTreeSet<OriginId>,
    pub boot_time: Duration,
    pub topology: Arc<Topology>,
    pub now: Duration,
    /// The wall clock. Timestamps follow [`Self::get_cluster_time`] instead.
    pub unix_microseconds: u64,
    pub clocks: Clocks,
    pub peers: Peers,
    pub followers: Followers,
    pub mirror_placement: MirrorPlacement,
    pub mirror_reporter: MirrorReporter,
    /// How long each node last took to tell this mirror that it pushes an origin, and until when that counts.
    pub origin_reply_delays: BTreeMap<NodeId, (Duration, Duration)>,
    pub proxies: Proxies,
    pub grid: Grid,
    pub client_routes: ClientRoutes,
    pub rate_limiter: RateLimiter,
    /// The unit of the sizes of transfers and queues, in bytes.
    pub buffer_size: u64,
    /// The time between the end of a push and the publication of its commits.
    pub publication_delay: Duration,
    /// The number of origins in this node's frontier.
    pub origin_count: usize,
    pub random: Xoshiro256PlusPlus,
    pub actions: Vec<Action>,
    /// Messages from this node to itself.
    pub local_messages: VecDeque<Message>,
    /// The earliest time at which some part has work without a further event.
    pub wake_time: Option<Duration>,
}

impl Context {
    pub fn new(
        node: NodeId,
        topology: Arc<Topology>,
        options: &ReplicationOptions,
        seed: u64,
        (time, stored_clock, last_timestamp): (Time, StoredClock, HybridTimestamp),
    ) -> Self {
        let random = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self {
            node,
            open_origins: BTreeSet::new(),
            boot_time: time.monotonic,
            now: time.monotonic,
            unix_microseconds: time.unix_microseconds,
            clocks: Clocks::new(stored_clock, last_timestamp, time),
            peers: Peers::new(node, &topology),
            followers: Followers::default(),
            mirror_placement: options.mirror_placement,
            mirror_reporter: MirrorReporter::default(),
            origin_reply_delays: BTreeMap::new(),
            proxies: Proxies::default(),
            grid: Grid::new(node, &topology),
            client_routes: ClientRoutes::new(node, &topology, options.min_routed_node_count),
            rate_limiter: RateLimiter::new(options),
            buffer_size: options.compute_buffer_size(),
            publication_delay: Duration::ZERO,
            origin_count: 0,
            topology,
            random,
            actions: Vec::new(),
            local_messages: VecDeque::new(),
            wake_time: None,
        }
    }

    /// Returns whether this boot of this node writes `origin`.
    pub fn is_open_origin(&self, origin: OriginId) -> bool {
        self.open_origins.contains(&origin)
    }

    /// Returns a replica set in which this node stores `partition`, or else an empty one.
    pub fn find_set(&self, partition: PartitionId) -> SetId {
        self.topology.find_set(self.node, partition)
    }

    /// Returns the nodes that `node` chooses as its mirrors, unless it suspects them.
    pub fn list_usual_mirrors(&self, node: NodeId) -> Vec<NodeId> {
        let neighbors = self.topology.list_neighbors(node).into_iter();
        let live_neighbors = neighbors.filter(|&neighbor| !self.peers.is_down(neighbor));
        live_neighbors.take(Lane::Live.get_mirror_count()).collect()
    }

    /// Returns the joining nodes that cannot have taken a write, even if they are unreachable. They take
    /// none before this node has confirmed the phase synchronizing, unless a majority has suspended it.
    pub fn collect_nodes_without_writes(&self) -> NodeSet {
        let topology = &self.topology;
        let nodes = topology.list_nodes();
        let nodes: NodeSet = nodes.filter(|&node| topology.is_joining(node)).collect();
        let is_known = !nodes.is_empty()
            && topology.state.phase < LayoutPhase::Synchronizing
            && topology.state.has_majority(|node| !self.peers.is_down(node));
        if is_known { nodes } else { NodeSet::default() }
    }

    /// Returns whether `deadline` has passed. If not, the state machine wakes at `deadline`.
    pub fn is_due(&mut self, deadline: Duration) -> bool {
        if deadline > self.now {
            self.wake_time = Some(self.wake_time.map_or(deadline, |time| time.min(deadline)));
        }
        deadline <= self.now
    }

    /// Returns the deadline after `delay`, at which the state machine wakes.
    pub fn start_timer(&mut self, delay: Duration) -> Duration {
        let deadline = self.now.saturating_add(delay);
        self.is_due(deadline);
        deadline
    }

    /// Returns the next multiple of `period`, at which the state machine wakes. The repeated requests of
    /// many origins thus share one pass over all origins, and one message.
    pub fn start_aligned_timer(&mut self, period: Duration) -> Duration {
        let phase = Duration::from_nanos((self.now.as_nanos() % period.as_nanos()) as u64);
        self.start_timer(period - phase)
    }

    /// Scales the `interval` of a repair whose messages have a whole frontier. During a network partition each
    /// client with deferred commits adds an origin, so that frontier is largest when all nodes repair at once.
    pub fn scale_frontier_interval(&self, interval: Duration) -> Duration {
        let factor =
            self.origin_count.div_ceil(ORIGINS_PER_INTERVAL).clamp(1, MAX_FRONTIER_INTERVAL_FACTOR);
        if self.peers.states.stall_starts.is_empty() { interval } else { interval * factor as u32 }
    }

    /// Returns an id for a request. It is random, so a reply to an earlier boot matches nothing.
    pub fn generate_id(&mut self) -> u64 {
        self.random.random()
    }

    pub fn send_message(&mut self, node: NodeId, class: TrafficClass, message: Message) {
        if node == self.node {
            self.local_messages.push_back(message);
        } else if !self.peers.states.removed.contains(node) || message.is_allowed_after_removal() {
            if let Some(proxy) = self.find_proxy(node).filter(|_| can_use_proxy(&message)) {
                self.send_through_proxy(proxy, node, &message);
            }
            self.actions.push(Action::Send(node, class, message));
        }
    }

    pub fn send_control_message(&mut self, node: NodeId, message: Message) {
        self.send_message(node, TrafficClass::Control, message);
    }

    pub fn run_job(&mut self, lane: Lane, job: Job) {
        self.actions.push(Action::RunJob(lane, job));
    }

    pub fn send_response(&mut self, request: RequestId, result: SqlResult<Response>) {
        if request != INTERNAL_REQUEST {
            self.actions.push(Action::Respond(request, result));
        }
    }

    pub fn suspect_node(&mut self, node: NodeId) {
        let probe_time = self.start_timer(self.peers.compute_suspicion_time());
        self.peers.suspect_node(node, probe_time);
    }

    /// Asks `node` once per interval whether it has restarted since it was sent the transfer `id`
    /// at `start_time`. The timeouts of the bulk lane are too long to notice that.
    pub fn watch_transfer(
        &mut self,
        node: NodeId,
        id: u64,
        start_time: Duration,
        request_time: &mut Duration,
    ) {
        if self.is_due((*request_time).max(start_time + TRANSFER_REQUEST_INTERVAL)) {
            *request_time = self.start_timer(TRANSFER_REQUEST_INTERVAL);
            let age = self.now - start_time;
            self.send_control_message(node, Message::TransferRequest { id, age });
        }
    }

    /// Probes the suspected nodes whose turn it is.
    pub fn probe_suspected_nodes(&mut self) {
        let (nodes, next_time) = self.peers.take_due_probes(self.now);
        for node in nodes {
            self.send_message(node, TrafficClass::Commit, Message::Probe);
        }
        next_time.into_iter().for_each(|time| _ = self.is_due(time));
    }
}

/// Returns the time after which `request_count` requests are repeated, which is at least `min_interval`.
/// In an overload all nodes are late at once, and a fixed interval for each would sustain that overload.
pub(super) fn compute_repetition_interval(
    min_interval: Duration,
    request_count: usize,
) -> Duration {
    min_interval.max(INTERVAL_PER_REQUEST * request_count as u32)
}

/// Returns `initial` doubled `failure_count` times, at most 10 seconds.
pub(super) fn compute_backoff(initial: Duration, failure_count: u32) -> Duration {
    (initial * (1 << failure_count.min(16))).min(Duration::from_secs(10))
}
