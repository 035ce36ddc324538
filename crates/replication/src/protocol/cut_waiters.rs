//! The reads that wait for a local replica to cover their cut (I6).
//!
//! A commit that is not yet published is demanded from its origin's node, which answers from its
//! log without waiting for the next push. So a session reads its own write after one round trip and
//! one fsync. If that node is silent, its mirrors get the demand too.
//! Everything else, and whatever a demand has not brought, is pulled from peers.
//!
//! A read fails only if data is unreachable. So it waits beyond its timeout while reachable nodes hold
//! all that its replica lacks (`sources`), unless the replica stops making progress, or its disk hangs.
//!
//! A failure is due within 10 s, so the read *decides* at the deadline of its statement. Until then it fails at
//! the first silence of its sources. Afterwards it outlasts the silences of a saturated link. A wait for a
//! large commit has no such decision.

use std::collections::BTreeMap;
use std::time::Duration;

use rumordb_types::{NodeId, OriginId, PartitionId, SqlError, SqlState, VersionVector};

use super::context::{Context, compute_repetition_interval};
use super::frontier::Frontier;
use super::replicas::Replicas;
use super::sources::Sources;
use super::{Lane, LogRange, Message, RequestId, Response, SetId};

const DEMAND_TIMEOUT: Duration = Duration::from_millis(200);
/// The state machine runs at least once a second, so a longer gap is a pause of this process.
const MAX_RUN_INTERVAL: Duration = Duration::from_millis(1500);
/// After a pause, each waiter has at least this long for the peers to reconnect.
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(2);

/// The search for the sources of the missing commits starts after this long, and at least this long
/// before the timeout.
const SOURCE_SEARCH_TIME: Duration = Duration::from_secs(1);
/// A replica that has applied none of the missing commits for this long is not catching up.
const STALL_TIMEOUT: Duration = Duration::from_secs(4);
/// The same while a large commit is on its way, or storage is busy.
const BUSY_STALL_TIMEOUT: Duration = Duration::from_secs(120);

/// How long a read that has decided to wait does so without progress, while its sources are silent.
const SILENT_SOURCE_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct CutWaiters {
    pub is_disk_hung: bool,
    sources: Sources,
    /// What each replica must pull urgently.
    urgent_vectors: BTreeMap<PartitionId, VersionVector>,
    /// The earliest deadline of the last pass over the waiters, or zero after a change. During a
    /// reconciliation, each of many waiters lacks hundreds of entries, so not every event can have a pass.
    update_time: Duration,
    waiters: Vec<Waiter>,
    last_run_time: Duration,
    /// The demands in flight: the sequence that each will bring at least, and its deadline.
    demands: BTreeMap<(SetId, OriginId), (u64, Duration)>,
}

struct Waiter {
    request: RequestId,
    partition: PartitionId,
    /// The entries of the cut that the replica lacked at the last check.
    missing: Vec<(OriginId, u64)>,
    /// When the waiter stops relying on demands and pushes alone.
    pull_time: Duration,
    /// When the search for sources starts.
    search_time: Duration,
    deadline: Duration,
    /// Whether the wait continues after `deadline` while the replica catches up.
    is_extensible: bool,
    decision_time: Duration,
    /// Whether the replica was catching up at `decision_time`.
    has_decided: bool,
    /// The number of missing commits at the last check, and when it last fell.
    progress: (u64, Duration),
}

impl CutWaiters {
    /// With a `decision_timeout`, the wait continues after `timeout` while the replica catches up.
    pub fn add_waiter(
        &mut self,
        context: &Context,
        request: RequestId,
        (partition, vector): (PartitionId, &VersionVector),
        timeout: Duration,
        decision_timeout: Option<Duration>,
    ) {
        let (pull_time, deadline) =
            (context.now + DEMAND_TIMEOUT, context.now.saturating_add(timeout));
        self.invalidate_waiters();
        self.waiters.push(Waiter {
            request,
            partition,
            missing: vector.iter().collect(),
            pull_time,
            search_time: (deadline.saturating_sub(SOURCE_SEARCH_TIME))
                .clamp(pull_time, context.now + SOURCE_SEARCH_TIME),
            deadline,
            is_extensible: decision_timeout.is_some(),
            decision_time: context.now.saturating_add(decision_timeout.unwrap_or_default()),
            has_decided: false,
            progress: (u64::MAX, context.now),
        });
    }

    /// Records that a replica or the frontier has changed.
    pub fn invalidate_waiters(&mut self) {
        self.update_time = Duration::ZERO;
    }

    pub fn handle_source_reply(
        &mut self,
        context: &Context,
        source: (PartitionId, NodeId),
        ranges: Vec<LogRange>,
    ) {
        self.invalidate_waiters();
        self.sources.handle_reply(context, source, ranges);
    }

    /// Ends the current waits at their timeouts, because storage has failed to apply deltas.
    pub fn enforce_timeouts(&mut self) {
        self.waiters.iter_mut().for_each(|waiter| waiter.is_extensible = false);
    }

    /// Answers the finished waiters, sends demands, and returns the vectors to pull urgently.
    pub fn advance_waiters(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        frontier: &Frontier,
    ) -> &BTreeMap<PartitionId, VersionVector> {
        if context.now > std::mem::replace(&mut self.last_run_time, context.now) + MAX_RUN_INTERVAL
        {
            for waiter in &mut self.waiters {
                waiter.deadline = waiter.deadline.max(context.now + RESUMPTION_TIMEOUT);
                waiter.progress.1 = context.now;
            }
        }
        if context.peers.is_changed || context.now >= self.update_time {
            let wake_time = context.wake_time.take();
            self.urgent_vectors = self.update_waiters(context, replicas, frontier);
            let update_time = std::mem::replace(&mut context.wake_time, wake_time);
            self.update_time = update_time.unwrap_or(context.now + MAX_RUN_INTERVAL);
        }
        context.is_due(self.update_time);
        &self.urgent_vectors
    }

    fn update_waiters(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        frontier: &Frontier,
    ) -> BTreeMap<PartitionId, VersionVector> {
        self.sources.expire_replies(context);
        self.waiters.retain_mut(|waiter| {
            !waiter.finish_if_due(context, replicas, &self.sources, self.is_disk_hung)
        });
        self.search_sources(context, replicas);
        self.demands
            .retain(|_, (_, deadline)| !self.waiters.is_empty() && !context.is_due(*deadline));
        let mut urgent_vectors = BTreeMap::<_, VersionVector>::new();
        let mut demanded = BTreeMap::new();
        for waiter in &self.waiters {
            let set = context.find_set(waiter.partition);
            for &(origin, sequence) in &waiter.missing {
                let after = replicas.get_set_sequence(context, set, origin);
                let is_in_sync = after >= frontier.get_sequence(origin);
                let is_expected = is_in_sync && context.peers.is_responsive(origin.get_node());
                let is_urgent = !is_expected || context.is_due(waiter.pull_time);
                if is_urgent {
                    urgent_vectors
                        .entry(waiter.partition)
                        .or_default()
                        .advance_origin(origin, sequence);
                }
                // The bulk lane pushes without delay, so a demand would only duplicate the push.
                if is_in_sync && Lane::of_origin(origin) == Lane::Live {
                    let (_, highest, is_overdue) =
                        demanded.entry((set, origin)).or_insert((after, 0, false));
                    *highest = sequence.max(*highest);
                    *is_overdue |= is_urgent;
                }
            }
        }
        let timeout = compute_repetition_interval(DEMAND_TIMEOUT, demanded.len());
        for ((set, origin), (after, sequence, is_overdue)) in demanded {
            if self.demands.get(&(set, origin)).is_none_or(|&(awaited, _)| awaited <= after) {
                self.demands.insert((set, origin), (sequence, context.start_timer(timeout)));
                let message = Message::Demand { set, origin, after, is_repair: false };
                let mirrors = is_overdue.then(|| context.list_usual_mirrors(origin.get_node()));
                for node in mirrors.into_iter().flatten().chain([origin.get_node()]) {
                    context.send_control_message(node, message.clone());
                }
            }
        }
        urgent_vectors
    }

    /// Asks for the sources of what the late reads lack.
    fn search_sources(&mut self, context: &mut Context, replicas: &Replicas) {
        let mut missing = BTreeMap::<_, VersionVector>::new();
        for waiter in self.waiters.iter().filter(|waiter| waiter.is_extensible) {
            if context.is_due(waiter.search_time) {
                missing
                    .entry(waiter.partition)
                    .or_default()
                    .join(&waiter.missing.iter().copied().collect());
            }
        }
        for (partition, missing) in missing {
            if let Some(replica) = replicas.get_replica(partition) {
                self.sources.request_sources(context, partition, &replica.vector, &missing);
            }
        }
    }
}

impl Waiter {
    /// Returns whether the replica, which has `held`, will get all missing commits.
    fn is_catching_up(
        &mut self,
        context: &mut Context,
        held: &VersionVector,
        sources: &Sources,
        is_storage_busy: bool,
    ) -> bool {
        let is_bulk = self.missing.iter().any(|&(origin, _)| Lane::of_origin(origin) == Lane::Bulk);
        let is_reachable = sources
            .compute_reachable_vector(self.partition, held)
            .covers(&self.missing.iter().copied().collect());
        let has_progress = is_storage_busy || context.now < self.progress.1 + STALL_TIMEOUT;
        self.has_decided |=
            context.is_due(self.decision_time) && is_reachable && has_progress && !is_bulk;
        let stall_timeout = match (self.has_decided, is_reachable) {
            (false, false) => return false,
            (false, true) if !is_bulk && !is_storage_busy => STALL_TIMEOUT,
            (true, false) => SILENT_SOURCE_TIMEOUT,
            (_, true) => BUSY_STALL_TIMEOUT,
        };
        !context.is_due(self.progress.1 + stall_timeout)
    }

    fn has_other_replica(&self, context: &Context) -> bool {
        let partitions = context.topology.layout.partitions.iter();
        (partitions.filter(|partition| partition.id == self.partition))
            .flat_map(|partition| &partition.replicas)
            .any(|&node| node != context.node && context.peers.states.is_up(node))
    }

    /// Sends the response if the wait is over, and returns whether it is.
    fn finish_if_due(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        sources: &Sources,
        is_disk_hung: bool,
    ) -> bool {
        let problem = match replicas.get_replica(self.partition) {
            None => "does not store it".to_owned(),
            Some(_) if context.peers.states.recovering.contains(context.node) => {
                "is recovering from an old or empty disk".to_owned()
            }
            Some(replica) => {
                self.missing
                    .retain(|&(origin, sequence)| replica.vector.get_sequence(origin) < sequence);
                let Some(&(origin, sequence)) = self.missing.first() else {
                    context.send_response(self.request, Ok(Response::Finished));
                    return true;
                };
                let gaps = self
                    .missing
                    .iter()
                    .map(|&(origin, sequence)| sequence - replica.vector.get_sequence(origin));
                self.progress = self.progress.min((gaps.fold(0, u64::saturating_add), context.now));
                let is_busy = replicas.has_queued_deltas();
                if !context.is_due(self.deadline)
                    || self.is_extensible
                        && !(is_disk_hung && self.has_other_replica(context))
                        && self.is_catching_up(context, &replica.vector, sources, is_busy)
                {
                    return false;
                }
                let writer = context.topology.get_node_name(origin.get_node());
                format!("has not received commit {origin}:{sequence} of node {writer}")
            }
        };
        let node = context.topology.get_node_name(context.node);
        let message = format!("cannot read partition {}: node {node} {problem}", self.partition);
        context
            .send_response(self.request, Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message)));
        true
    }
}
