//! Anti-entropy: a replica pulls what it lacks from the other replicas of its partition.
//!
//! A pull carries the replica's version vector, and the reply holds the oldest missing commits, up
//! to a size limit. Each partition has one pull in flight, so a range comes from one source and an
//! interrupted transfer resumes. Sources in the same region come first, those behind a slow link last, and of several replicas in
//! one region only the first pulls across regions, so a row crosses a link once per region.
//!
//! Pulls start when the replica is known to be behind, and are limited to the known range, so they
//! do not duplicate pushes. An idle replica also compares its whole vector with each peer's now and
//! then. These pulls are rate-limited and yield to urgent pulls, for which a query waits.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use rumordb_types::{NodeId, PartitionId, VersionVector};

use super::context::{Context, compute_backoff, compute_repetition_interval};
use super::message::PullRequest;
use super::rate_limiter::LinkReservation;
use super::replicas::{Replica, Replicas};
use super::{Lane, Message, SetId};

const IDLE_COMPARISON_INTERVAL: Duration = Duration::from_secs(15);
const INITIAL_BACKOFF: Duration = Duration::from_millis(50);
const URGENT_PULL_TIMEOUT: Duration = Duration::from_secs(1);
/// A pushed backlog has ended once none of it has arrived for this long.
const BACKLOG_IDLE_TIME: Duration = Duration::from_secs(1);
const PULL_TIMEOUT: Duration = Duration::from_secs(10);
/// The other pull of a partition waits for a reply of which a part has arrived within this time.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(2);

/// After a heal, a frontier can arrive while membership still reports the peers as down.
const PROXY_DELAY: Duration = Duration::from_secs(4);
const PROXY_SEARCH_INTERVAL: Duration = Duration::from_secs(2);

/// After this many rounds in which no peer had data, a replica also asks the holders of the logs.
const PEER_ROUND_COUNT: u32 = 3;

/// A waiting query bypasses the pushes once in this many rounds, about once a second.
const URGENT_DEMAND_PERIOD: u32 = 5;

/// After this many rounds without data a replica stops waiting for one in its own region,
/// unless that one reports a pull across regions.
const LOCAL_ROUND_COUNT: u32 = 6;

pub(super) struct AntiEntropy(BTreeMap<PartitionId, PartitionPulls>);

struct PartitionPulls {
    /// The urgent pulls and the others, by lane.
    pullers: [Puller; 2],
    comparison_time: Duration,
    /// No background pull starts before this time.
    resumption_time: Duration,
    handover: Option<(NodeId, VersionVector)>,
    proxy_search_time: Option<Duration>,
    /// The nodes for which the last search has sought proxies.
    unreachable_sources: Vec<NodeId>,
}

struct Puller {
    partition: PartitionId,
    lane: Lane,
    in_flight: Option<Pull>,
    /// The sources that have not yet failed in this round, the next one last.
    sources: Vec<NodeId>,
    /// The peers take turns in comparisons.
    comparison_count: usize,
    /// The consecutive rounds in which no source had anything.
    empty_round_count: u32,
    next_round_time: Duration,
    /// The earliest time of the next demands for a repair, and of the next ones that bypass the pushes.
    demand_times: [Duration; 2],
}

struct Pull {
    id: u64,
    source: NodeId,
    start_time: Duration,
    request_time: Duration,
    deadline: Duration,
    /// Before this time the reply counts as arriving.
    progress_deadline: Duration,
    /// The replica's vector at the start, to tell whether the reply advanced it.
    after: VersionVector,
    up_to: Option<VersionVector>,
    /// Whether the pull asks for commits of the bulk lane.
    has_bulk_commits: bool,
    /// Covers the largest possible reply, until the actual size is known.
    reservation: Option<LinkReservation>,
}

impl AntiEntropy {
    pub fn new(context: &Context, replicas: &Replicas) -> Self {
        let mut anti_entropy = Self(BTreeMap::new());
        anti_entropy.adopt_replicas(context, replicas);
        anti_entropy
    }

    /// Pulls for exactly `replicas`.
    pub fn adopt_replicas(&mut self, context: &Context, replicas: &Replicas) {
        self.0.retain(|&partition, _| replicas.get_replica(partition).is_some());
        for partition in replicas.list_partitions() {
            self.0.entry(partition).or_insert_with(|| PartitionPulls {
                pullers: Lane::ALL.map(|lane| Puller::new(partition, lane)),
                resumption_time: Duration::ZERO,
                comparison_time: context.now + IDLE_COMPARISON_INTERVAL,
                handover: None,
                unreachable_sources: Vec::new(),
                proxy_search_time: None,
            });
        }
    }

    /// Makes the next pull of `partition` ask `source`, which hands its replica over, for `vector`.
    pub fn request_pull(&mut self, partition: PartitionId, source: NodeId, vector: VersionVector) {
        self.0.entry(partition).and_modify(|pulls| pulls.handover = Some((source, vector)));
    }

    /// Ends all backoffs, because a node has come back.
    pub fn reset_backoffs(&mut self) {
        for puller in self.0.values_mut().flat_map(|pulls| &mut pulls.pullers) {
            (puller.empty_round_count, puller.next_round_time) = (0, Duration::ZERO);
        }
    }

    /// Starts the next round of the partitions of `set` at once, because a repair has brought
    /// deltas.
    pub fn continue_repair(&mut self, context: &Context, set: SetId) {
        for partition in &context.topology.get_set(set).partitions {
            for puller in self.0.get_mut(partition).into_iter().flat_map(|pulls| &mut pulls.pullers)
            {
                puller.next_round_time = Duration::ZERO;
                let round_count = puller.get_local_round_count(context) + PEER_ROUND_COUNT;
                puller.empty_round_count = puller.empty_round_count.min(round_count);
            }
        }
    }

    /// Postpones the background pulls of `set`, which is receiving a pushed backlog. They would fetch
    /// what a peer is already forwarding.
    pub fn yield_to_backlog(&mut self, context: &Context, set: SetId) {
        for partition in &context.topology.get_set(set).partitions {
            let time = context.now + BACKLOG_IDLE_TIME;
            self.0.entry(*partition).and_modify(|pulls| pulls.resumption_time = time);
        }
    }

    /// Postpones the comparison of `partition`, whose vector has advanced.
    pub fn record_activity(&mut self, context: &Context, partition: PartitionId) {
        let time = context.now + IDLE_COMPARISON_INTERVAL;
        self.0.entry(partition).and_modify(|pulls| pulls.comparison_time = time);
    }

    /// Starts the pulls that are due. `urgent_vectors` has what queries wait for, by partition.
    pub fn advance_pulls(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        urgent_vectors: &BTreeMap<PartitionId, VersionVector>,
    ) {
        for (&partition, pulls) in &mut self.0 {
            let Some(replica) = replicas.get_replica(partition) else { continue };
            let needs_proxy = pulls.find_proxied_source(context, partition, replica);
            let [urgent, background] = &mut pulls.pullers;
            if let Some((source, vector)) = pulls.handover.take_if(|(source, _)| {
                background.in_flight.is_none() && context.is_due(context.get_transfer_time(*source))
            }) {
                background.send_pull(context, source, replica, Some(vector));
            }
            let urgent_vector =
                urgent_vectors.get(&partition).or(needs_proxy.then_some(&replica.expected));
            if !urgent_vector.is_some_and(|goal| background.is_receiving(context, replica, goal)) {
                urgent.advance_pull(context, replicas, replica, urgent_vector);
            }
            let is_urgent_arriving =
                urgent.in_flight.as_ref().is_some_and(|pull| pull.is_arriving(context));
            if urgent_vector.is_none()
                && !is_urgent_arriving
                && context.is_due(pulls.resumption_time)
            {
                background.advance_pull(context, replicas, replica, replica.pull_goal.as_ref());
            }
            if context.is_due(pulls.comparison_time) {
                pulls.comparison_time = context.start_timer(IDLE_COMPARISON_INTERVAL);
                background.start_comparison(context, replica);
            }
        }
    }

    /// Makes the pull `id` overdue.
    pub fn expire_pull(&mut self, id: u64) {
        self.find_pull(id).into_iter().for_each(|pull| pull.deadline = Duration::ZERO);
    }

    /// Postpones the deadline of the pull `id`, whose reply is arriving.
    pub fn extend_pull(&mut self, context: &Context, id: u64) {
        self.find_pull(id).into_iter().for_each(|pull| {
            (pull.deadline, pull.progress_deadline) =
                (context.now + PULL_TIMEOUT, context.now + PROGRESS_TIMEOUT)
        });
    }

    fn find_pull(&mut self, id: u64) -> Option<&mut Pull> {
        let pullers = self.0.values_mut().flat_map(|pulls| &mut pulls.pullers);
        pullers.filter_map(|puller| puller.in_flight.as_mut()).find(|pull| pull.id == id)
    }

    /// Returns whether a responsive node of another region is supplying `partition`.
    pub fn is_pulling_remotely(&self, context: &Context, partition: PartitionId) -> bool {
        let pulls = self.0.get(&partition).into_iter().flat_map(|pulls| &pulls.pullers);
        pulls.filter_map(|puller| puller.in_flight.as_ref()).any(|pull| {
            context.topology.get_distance(context.node, pull.source) == 2
                && context.peers.is_responsive(pull.source)
        })
    }

    /// Returns whether the reply to the pull `id` is known to hold no commit of the bulk lane.
    pub fn is_live_pull(&mut self, partition: PartitionId, id: u64) -> bool {
        let pull = self.find_puller(partition, id).and_then(|puller| puller.in_flight.as_ref());
        pull.is_some_and(|pull| !pull.has_bulk_commits)
    }

    /// Handles the reply to the pull `id`, which has `size` bytes of deltas or none.
    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        partition: PartitionId,
        id: u64,
        size: Option<usize>,
        is_source_pulling: bool,
    ) {
        let Some(puller) = self.find_puller(partition, id) else { return };
        puller.release_link(context);
        if let (Some(size), Some(pull)) = (size, &puller.in_flight) {
            context.record_pull_duration(pull.source, size, context.now - pull.start_time);
            // A faster source may have the next commits by now.
            if context.is_link_slow(pull.source) {
                puller.sources.clear();
            }
        }
        match (size, &mut puller.in_flight) {
            (Some(size), Some(pull)) if puller.lane == Lane::Bulk => {
                context.charge_transfer(pull.source, pull.start_time, size);
                pull.deadline = context.now + PULL_TIMEOUT;
            }
            (Some(_), Some(pull)) => pull.deadline = context.now + PULL_TIMEOUT,
            _ => {
                if is_source_pulling && puller.get_local_round_count(context) > 0 {
                    puller.empty_round_count = puller.empty_round_count.min(PEER_ROUND_COUNT);
                }
                puller.finish_pull(false);
            }
        }
    }

    /// Handles the application of the reply to the pull `id`.
    pub fn handle_applied_reply(&mut self, replicas: &Replicas, partition: PartitionId, id: u64) {
        if let Some(puller) = self.find_puller(partition, id)
            && let (Some(pull), Some(replica)) =
                (&puller.in_flight, replicas.get_replica(partition))
        {
            puller.finish_pull(replica.vector != pull.after);
        }
    }

    fn find_puller(&mut self, partition: PartitionId, id: u64) -> Option<&mut Puller> {
        let mut pullers = self.0.get_mut(&partition)?.pullers.iter_mut();
        pullers.find(|puller| puller.in_flight.as_ref().is_some_and(|pull| pull.id == id))
    }
}

impl PartitionPulls {
    /// Returns whether the replica has a backlog, and only a proxy reaches a node that may have it:
    /// another replica of `partition`, or the node of a missing commit. It searches for such proxies.
    fn find_proxied_source(
        &mut self,
        context: &mut Context,
        partition: PartitionId,
        replica: &Replica,
    ) -> bool {
        let states = &context.peers.states;
        if !replica.is_behind || !states.backlogged.contains(context.node) || states.down.is_empty()
        {
            self.proxy_search_time = None;
            return false;
        }
        let search_time = *self.proxy_search_time.get_or_insert(context.now + PROXY_DELAY);
        if context.is_due(search_time) {
            self.proxy_search_time = Some(context.start_timer(PROXY_SEARCH_INTERVAL));
            let missing = (replica.expected.iter())
                .filter(|&(origin, sequence)| replica.vector.get_sequence(origin) < sequence);
            let owners = missing.map(|(origin, _)| context.topology.find_origin_owner(origin));
            let nodes = owners.chain(context.topology.list_sources(context.node, partition));
            self.unreachable_sources =
                nodes.filter(|&node| context.peers.states.down.contains(node)).unique().collect();
            let request = Message::SourceRequest { partition, origins: Vec::new() };
            context.search_proxies(&self.unreachable_sources, &request);
        }
        let has_proxy =
            |&node: &NodeId| context.peers.is_down(node) && context.find_proxy(node).is_some();
        self.unreachable_sources.iter().any(has_proxy)
    }
}

impl Pull {
    fn is_arriving(&self, context: &mut Context) -> bool {
        !context.is_due(self.progress_deadline)
    }
}

impl Puller {
    fn new(partition: PartitionId, lane: Lane) -> Self {
        let (in_flight, sources, next_round_time) = Default::default();
        Self {
            partition,
            lane,
            in_flight,
            sources,
            comparison_count: 0,
            empty_round_count: 0,
            next_round_time,
            demand_times: Default::default(),
        }
    }

    /// Returns whether a reply is arriving to a request for all that `replica` lacks of `goal`.
    fn is_receiving(&self, context: &mut Context, replica: &Replica, goal: &VersionVector) -> bool {
        self.in_flight.as_ref().is_some_and(|pull| {
            let mut missing =
                goal.iter().filter(|&(origin, end)| replica.vector.get_sequence(origin) < end);
            pull.is_arriving(context)
                && pull.up_to.as_ref().is_none_or(|up_to| {
                    missing.all(|(origin, end)| end <= up_to.get_sequence(origin))
                })
        })
    }

    /// Pulls towards `goal`, which the replica lacks.
    fn advance_pull(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        replica: &Replica,
        goal: Option<&VersionVector>,
    ) {
        if let Some(Pull { id, source, start_time, ref mut request_time, deadline, .. }) =
            self.in_flight
        {
            // No failure detector watches a dead node that hands over its replicas.
            let is_reachable = context.can_fetch_from(source, self.lane)
                || context.topology.state.is_removed(source);
            if is_reachable && !context.is_due(deadline) {
                return context.watch_transfer(source, id, start_time, request_time);
            }
            context.suspect_node(source);
            self.release_link(context);
            self.finish_pull(false);
        }
        let Some(goal) = goal else {
            (self.empty_round_count, self.next_round_time) = (0, Duration::ZERO);
            return self.sources.clear();
        };
        if self.sources.is_empty() && context.is_due(self.next_round_time) {
            if self.empty_round_count >= self.get_local_round_count(context) + PEER_ROUND_COUNT {
                self.demand_repair(context, replicas, replica, goal);
            }
            self.sources = self.list_sources(context);
            let exponent = if self.lane == Lane::Live { 2 } else { u32::MAX };
            let backoff = compute_backoff(INITIAL_BACKOFF, self.empty_round_count.min(exponent));
            self.next_round_time = context.start_timer(backoff);
            self.empty_round_count += 1;
        }
        self.balance_links(context);
        if let Some(&source) = self.sources.last()
            && (self.lane == Lane::Live || context.is_due(context.get_transfer_time(source)))
        {
            self.send_pull(context, source, replica, Some(goal.clone()));
        }
    }

    /// Of two responsive sources in other regions, makes the one whose link is ready first the next.
    fn balance_links(&mut self, context: &Context) {
        let is_remote = |source| {
            context.topology.get_distance(context.node, source) == 2
                && context.peers.is_responsive(source)
        };
        if let [other, next] = self.sources[..]
            && self.lane == Lane::Bulk
            && is_remote(other)
            && is_remote(next)
            && context.is_link_slow(other) == context.is_link_slow(next)
            && context.get_transfer_time(other) < context.get_transfer_time(next)
        {
            self.sources.reverse();
        }
    }

    /// Returns the live peers to try in one round, the best one last.
    fn list_sources(&self, context: &Context) -> Vec<NodeId> {
        let Context { node, topology, peers, .. } = context;
        let mut sources = topology.list_sources(*node, self.partition);
        sources.retain(|&source| context.can_fetch_from(source, self.lane));
        let is_local = |source: &NodeId| topology.get_distance(*node, *source) < 2;
        if self.empty_round_count < self.get_local_round_count(context) {
            sources.retain(is_local);
        }
        sources.sort_by_key(|source| {
            let is_fast = !context.is_link_slow(*source);
            (peers.is_responsive(*source), is_local(source), is_fast, source == node, source > node)
        });
        sources
    }

    /// Returns the rounds that stay within the region, because another replica there pulls across.
    fn get_local_round_count(&self, context: &Context) -> u32 {
        let Context { node, topology, peers, .. } = context;
        let is_delegate = |&other: &NodeId| {
            other < *node && topology.get_distance(*node, other) < 2 && peers.is_responsive(other)
        };
        let set = topology.get_set(context.find_set(self.partition));
        LOCAL_ROUND_COUNT * u32::from(self.lane == Lane::Bulk && set.nodes.iter().any(is_delegate))
    }

    /// Asks the nodes of the missing origins for their logs, because no peer had the commits. A query
    /// that waits for published or bulk commits does not also wait for a push, which may be stuck.
    fn demand_repair(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        replica: &Replica,
        goal: &VersionVector,
    ) {
        let set = context.find_set(self.partition);
        let is_urgent =
            self.lane == Lane::Live && self.empty_round_count.is_multiple_of(URGENT_DEMAND_PERIOD);
        let (demand_time, mut demand_count) = (&mut self.demand_times[usize::from(is_urgent)], 0);
        if context.now < *demand_time {
            return;
        }
        for (origin, sequence) in goal.iter() {
            let owner = context.topology.find_origin_owner(origin);
            if replica.vector.get_sequence(origin) < sequence
                && context.can_fetch_from(owner, self.lane)
            {
                let after = replicas.get_set_sequence(context, set, origin);
                let is_published = replica.expected.get_sequence(origin) > after;
                let is_repair =
                    !(is_urgent && (is_published || Lane::of_origin(origin) == Lane::Bulk));
                context
                    .send_control_message(owner, Message::Demand { set, origin, after, is_repair });
                demand_count += 1;
            }
        }
        // A few demands follow every round, so that a repair continues as soon as its deltas arrive.
        let interval = compute_repetition_interval(INITIAL_BACKOFF, demand_count);
        *demand_time = context.now + (interval - INITIAL_BACKOFF);
    }

    /// Pulls everything that the next peer has, which finds commits that no holder can publish.
    fn start_comparison(&mut self, context: &mut Context, replica: &Replica) {
        let sources = self.list_sources(context);
        if self.in_flight.is_none() && !sources.is_empty() {
            self.comparison_count += 1;
            let source = sources[self.comparison_count % sources.len()];
            self.send_pull(context, source, replica, None);
        }
    }

    fn send_pull(
        &mut self,
        context: &mut Context,
        source: NodeId,
        replica: &Replica,
        up_to: Option<VersionVector>,
    ) {
        let Some(partition) = context.topology.find_partition(self.partition) else { return };
        let hash_range = partition.hash_range.clone();
        let (id, after) = (context.generate_id(), replica.vector.clone());
        let timeout = if self.lane == Lane::Live { URGENT_PULL_TIMEOUT } else { PULL_TIMEOUT };
        let deadline = context.start_timer(timeout);
        let has_bulk_commits =
            up_to.iter().flat_map(VersionVector::iter).any(|(origin, sequence)| {
                Lane::of_origin(origin) == Lane::Bulk && after.get_sequence(origin) < sequence
            });
        // The bulk lane and a paced reply use calls, which a member cannot make to a dead node.
        let transport_lane =
            if context.topology.state.is_removed(source) { Lane::Live } else { self.lane };
        let link_share =
            context.compute_link_share(source).filter(|_| transport_lane == Lane::Bulk);
        let request = PullRequest {
            id,
            partition: self.partition,
            lane: self.lane,
            hash_range,
            after: after.clone(),
            up_to: up_to.clone(),
            bytes_per_second: link_share.map(|rate| rate as u64),
            byte_limit: context.compute_pull_size(source, link_share),
        };
        let reservation = link_share
            .and_then(|_| context.reserve_link(source, context.now, request.byte_limit as usize));
        let (start_time, request_time) = (context.now, Duration::ZERO);
        self.in_flight = Some(Pull {
            id,
            source,
            start_time,
            request_time,
            deadline,
            progress_deadline: Duration::ZERO,
            after,
            up_to,
            has_bulk_commits,
            reservation,
        });
        context.send_message(source, transport_lane.get_pull_class(), Message::Pull(request));
    }

    fn release_link(&mut self, context: &mut Context) {
        let reservation = self.in_flight.as_mut().and_then(|pull| pull.reservation.take());
        reservation.into_iter().for_each(|reservation| context.release_link(reservation));
    }

    fn finish_pull(&mut self, has_advanced: bool) {
        self.in_flight = None;
        if has_advanced {
            (self.empty_round_count, self.next_round_time) = (0, Duration::ZERO);
        } else {
            self.sources.pop();
        }
    }
}
