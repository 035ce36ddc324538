//! The copy of each batch in another region, with which an acknowledged commit survives its region.
//!
//! `mirrors` stores a batch in this region. At the same time it goes to one node of another region, the
//! *remote mirror*, and the acknowledgement waits for both. The remote copy replaces no near one, so
//! a silent region takes no mirror of a write with it that `clients` has counted on.
//!
//! | phase | new batches | it ends when |
//! | --- | --- | --- |
//! | active | are sent and awaited | a batch exceeds its timeout |
//! | suspended | are not sent | a node of another region answers a probe |
//! | trial | are sent, and not awaited | no batch has exceeded its timeout for a while, or one has |
//! | outage | are not sent | membership reports a node of another region as up |
//!
//! So a partition or a saturated link delays commits by one timeout. Before that timeout, the node probes
//! the other regions, and the first node to answer replaces the mirror. Repeated failures lengthen the
//! suspension and the trial. After an outage the node is active at once.
//!
//! A seal voids everything after the first lost commit of an origin. So a copy counts only if each earlier
//! commit has a remote copy too, or the mirror's own frontier shows it in two regions (`release`). If that
//! does not hold at the end of a trial, the node replaces its origins, and no new commit follows the backlog.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rumordb_network::TrafficClass;
use rumordb_types::{CommitId, NodeId, OriginId};

use super::context::{Context, compute_backoff};
use super::origins::OriginPool;
use super::release::Release;
use super::{Lane, Message};
use crate::MirrorPlacement;
use crate::batch::Batch;

const PROBED_NODES_PER_REGION: usize = 2;
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const MIN_TRIAL_DURATION: Duration = Duration::from_secs(1);
/// A timeout within this time after a trial doubles the next trial.
const FAILURE_RETENTION_TIME: Duration = Duration::from_secs(30);
/// How long a mirror serves before the preferred one, which spreads the load, takes over again.
const SELECTION_DURATION: Duration = Duration::from_secs(10);

pub(super) struct RemoteMirror {
    lane: Lane,
    phase: Phase,
    /// The node that has been sent all `batches`, and the end of its selection.
    mirror: Option<(NodeId, Duration)>,
    /// The batches that were sent and are not confirmed, oldest first.
    batches: VecDeque<SentBatch>,
    origins: BTreeMap<OriginId, OriginProgress>,
    /// It exists for as long as the oldest batch is late.
    search: Option<Search>,
    /// When a session has begun to prepare a commit, and the deadline of the pings that were sent since.
    /// Any answer from another region removes it.
    anticipation: Option<(Duration, Option<Duration>)>,
    /// The trials that have failed in succession.
    failed_trial_count: u32,
    /// The active phases that have failed in succession, and the time at which that count ends.
    failed_return_count: (u32, Duration),
}

#[derive(Clone, Copy)]
enum Phase {
    Active,
    /// All nodes of the other regions are down.
    Outage,
    Suspended {
        earliest_end_time: Duration,
        probe_time: Duration,
    },
    Trial {
        end_time: Duration,
    },
}

struct SentBatch {
    batch: Arc<Batch>,
    weight: u64,
    timeout: Duration,
    /// The timeout starts once the batch is durable locally, so that equally slow disks do not count.
    durable_time: Option<Duration>,
    is_awaited: bool,
}

#[derive(Default)]
struct OriginProgress {
    /// The commits up to this sequence survive the loss of this region.
    confirmed_sequence: u64,
    last_sequence: u64,
}

struct Search {
    start_time: Duration,
    probe_time: Duration,
    /// The batch that has caused the last probes, until a node answers them.
    late_batch: Option<Arc<Batch>>,
}

impl RemoteMirror {
    pub fn new(lane: Lane) -> Self {
        Self {
            lane,
            phase: Phase::Active,
            mirror: None,
            batches: VecDeque::new(),
            origins: BTreeMap::new(),
            search: None,
            anticipation: None,
            failed_trial_count: 0,
            failed_return_count: (0, Duration::ZERO),
        }
    }

    /// Returns whether new commits are acknowledged without a remote copy, although they need one.
    pub fn is_suspended(&self) -> bool {
        !matches!(self.phase, Phase::Active)
    }

    /// Returns whether the acknowledgement of `batch` must wait.
    pub fn is_awaiting(&self, batch: &Arc<Batch>) -> bool {
        self.batches.iter().any(|sent| sent.is_awaited && Arc::ptr_eq(&sent.batch, batch))
    }

    pub fn send_batch(&mut self, context: &mut Context, batch: &Arc<Batch>) {
        if !is_required(context) {
            return;
        }
        self.origins.entry(batch.origin).or_default().last_sequence = batch.get_end();
        if matches!(self.phase, Phase::Outage | Phase::Suspended { .. }) {
            return;
        }
        let is_selected = |&(node, end_time): &(NodeId, Duration)| {
            !context.peers.is_down(node) && (context.now < end_time || self.is_suspended())
        };
        let selected = self.mirror.filter(is_selected).map(|(node, _)| node);
        let Some(node) = selected.or_else(|| choose_preferred_node(context)) else {
            return self.suspend_copies(context);
        };
        if selected.is_none() {
            self.select_mirror(context, node);
        }
        let weight = batch.get_weight();
        let queued_weight = weight + self.batches.iter().map(|sent| sent.weight).sum::<u64>();
        self.batches.push_back(SentBatch {
            batch: batch.clone(),
            weight,
            timeout: compute_timeout(self.lane, queued_weight),
            durable_time: None,
            is_awaited: !self.is_suspended(),
        });
        self.send_copy(context, node, batch);
    }

    /// Makes `node` the mirror, and sends it the unconfirmed batches unless it has been sent them.
    fn select_mirror(&mut self, context: &mut Context, node: NodeId) {
        let previous = self.mirror.replace((node, context.now + SELECTION_DURATION));
        if previous.is_none_or(|(previous, _)| previous != node) {
            self.batches.iter().for_each(|sent| self.send_copy(context, node, &sent.batch));
        }
    }

    fn send_copy(&self, context: &mut Context, node: NodeId, batch: &Arc<Batch>) {
        let progress = self.origins.get(&batch.origin);
        let confirmed_sequence = progress.map_or(0, |progress| progress.confirmed_sequence);
        let message = Message::RemoteMirror { batch: batch.clone(), confirmed_sequence };
        context.send_message(node, self.lane.select_class(TrafficClass::Commit), message);
    }

    /// Starts the timeout of `batch`, which is now durable locally.
    pub fn record_write(&mut self, context: &Context, batch: &Arc<Batch>) {
        if let Some(sent) = self.batches.iter_mut().rfind(|sent| Arc::ptr_eq(&sent.batch, batch)) {
            sent.durable_time = Some(context.now);
        }
    }

    /// Records that a mirror has stored the batch that ends at `end`, and that the commits of its origin
    /// up to `confirmed_sequence` survive this region. A trial needs only the first.
    pub fn handle_reply(&mut self, end: CommitId, confirmed_sequence: u64) {
        self.anticipation = None;
        if let Some(progress) = self.origins.get_mut(&end.origin) {
            progress.confirmed_sequence = progress.confirmed_sequence.max(confirmed_sequence);
        }
        self.batches.retain(|SentBatch { batch, is_awaited, .. }| {
            let sequence = if *is_awaited { confirmed_sequence } else { end.sequence };
            batch.origin != end.origin || sequence < batch.get_end()
        });
    }

    pub fn handle_probe_reply(&mut self, context: &mut Context, node: NodeId) {
        if context.topology.get_distance(context.node, node) < 2 {
            return;
        }
        if let Phase::Suspended { earliest_end_time, .. } = self.phase {
            if earliest_end_time <= context.now {
                let duration = compute_backoff(MIN_TRIAL_DURATION, self.failed_return_count.0);
                self.phase = Phase::Trial { end_time: context.now + duration };
                self.select_mirror(context, node);
            }
        } else if let Some(batch) = self.search.as_mut().and_then(|search| search.late_batch.take())
            && self.batches.iter().any(|sent| Arc::ptr_eq(&sent.batch, &batch))
        {
            // The former mirror gets the batches again if it answers first, because it has lost them.
            self.mirror = None;
            self.select_mirror(context, node);
        }
    }

    /// Starts the timeout before the commit of a session that first waits for other nodes, so that a
    /// region which has just been cut off waits for both at the same time.
    pub fn anticipate_commit(&mut self, context: &Context) {
        if !self.is_suspended() && is_required(context) {
            self.anticipation.get_or_insert((context.now, None));
        }
    }

    pub fn handle_ping_reply(&mut self, context: &mut Context, node: NodeId) {
        if context.topology.get_distance(context.node, node) == 2
            && self.anticipation.take_if(|(_, deadline)| deadline.is_some()).is_some()
            && self.batches.is_empty()
        {
            self.select_mirror(context, node);
        }
    }

    /// Starts or ends an outage. From the moment at which a remote node is up again, commits wait for it.
    fn update_outage(&mut self, context: &Context) {
        match (self.phase, list_remote_regions(context).is_empty()) {
            (Phase::Outage, false) => self.phase = Phase::Trial { end_time: context.now },
            (Phase::Outage, true) | (_, false) => {}
            (_, true) if is_required(context) => self.suspend_copies(context),
            (_, true) => {}
        }
    }

    /// Handles the deadlines. Returns whether the origins of `pool` must be replaced before the next batch.
    pub fn advance_phase(
        &mut self,
        context: &mut Context,
        pool: &OriginPool,
        release: &Release,
    ) -> bool {
        if context.peers.is_changed {
            self.update_outage(context);
        }
        if self.check_batch_timeout(context) || self.check_ping_timeout(context) {
            self.suspend_copies(context);
        }
        match self.phase {
            // The near mirror that has confirmed the backlog has left the cluster.
            Phase::Outage | Phase::Suspended { .. } if !is_required(context) => {
                *self = Self::new(self.lane);
                return true;
            }
            Phase::Suspended { earliest_end_time, probe_time } if context.is_due(probe_time) => {
                send_to_sample(context, &Message::Probe, None);
                let probe_time = context.start_timer(PROBE_INTERVAL);
                self.phase = Phase::Suspended { earliest_end_time, probe_time };
            }
            Phase::Trial { end_time } if context.is_due(end_time) => {
                return self.finish_trial(context, pool, release);
            }
            _ => {}
        }
        false
    }

    /// Searches for another mirror while the oldest batch is late, and returns whether its wait has ended.
    fn check_batch_timeout(&mut self, context: &mut Context) -> bool {
        let is_late = |sent: &&SentBatch| {
            let delay = sent.timeout / self.lane.get_remote_search_divisor();
            sent.durable_time.is_some_and(|time| context.is_due(time + delay))
        };
        let Some(sent) = self.batches.front().filter(is_late) else {
            self.search = None;
            return false;
        };
        let now = context.now;
        let search = (self.search).get_or_insert(Search {
            start_time: now,
            probe_time: now,
            late_batch: None,
        });
        // A process that was paused receives the pending replies during its search.
        let deadline = (sent.durable_time.unwrap_or(now) + sent.timeout)
            .max(search.start_time + sent.timeout / 2);
        if context.is_due(deadline) || context.peers.is_isolated {
            return true;
        }
        if sent.is_awaited && context.is_due(search.probe_time) {
            search.probe_time = context.start_timer(sent.timeout / 2);
            search.late_batch = Some(sent.batch.clone());
            // A probe overtakes a bulk batch, so its answer does not show that the mirror has lost that.
            let mirror = self.mirror.filter(|_| self.lane == Lane::Bulk).map(|(node, _)| node);
            return !send_to_sample(context, &Message::Probe, mirror)
                && mirror.is_none_or(|node| context.peers.is_down(node));
        }
        false
    }

    /// Pings the other regions while an anticipated commit is late, and returns whether none has answered.
    fn check_ping_timeout(&mut self, context: &mut Context) -> bool {
        let Some((start_time, deadline)) = &mut self.anticipation else { return false };
        let timeout = compute_timeout(self.lane, 0);
        let delay = timeout / self.lane.get_remote_search_divisor();
        if deadline.is_none() && context.is_due(*start_time + delay) {
            *deadline = Some(context.now + timeout - delay);
            send_to_sample(context, &Message::Ping, None);
        }
        deadline.is_some_and(|deadline| context.is_due(deadline))
    }

    fn suspend_copies(&mut self, context: &Context) {
        if self.is_suspended() {
            self.failed_trial_count += 1;
        } else {
            tracing::warn!(lane = ?self.lane, "no other region stores commits in time; acknowledging them with copies in this region");
            let (count, end_time) = &mut self.failed_return_count;
            *count = if context.now < *end_time { *count + 1 } else { 0 };
        }
        let time = context.now + compute_backoff(PROBE_INTERVAL, self.failed_trial_count);
        self.phase = match list_remote_regions(context).is_empty() {
            true => Phase::Outage,
            false => Phase::Suspended { earliest_end_time: time, probe_time: time },
        };
        (self.mirror, self.search, self.anticipation) = (None, None, None);
        self.batches.clear();
    }

    /// Awaits the new batches again. Returns whether an origin of `pool` has a commit before `batches` that
    /// would not survive this region.
    fn finish_trial(&mut self, context: &Context, pool: &OriginPool, release: &Release) -> bool {
        tracing::info!(lane = ?self.lane, "another region stores commits again before their acknowledgement");
        (self.phase, self.failed_trial_count) = (Phase::Active, 0);
        self.failed_return_count.1 = context.now + FAILURE_RETENTION_TIME;
        self.origins.retain(|&origin, _| pool.contains_origin(origin));
        self.origins.iter().any(|(&origin, progress)| {
            let first = self.batches.iter().find(|sent| sent.batch.origin == origin);
            let end = first.map_or(progress.last_sequence, |sent| sent.batch.from);
            progress.confirmed_sequence.max(release.get_releasable_sequence(origin)) < end
        })
    }
}

/// Returns how long a batch waits for its copy, if it ends `queued_weight` of unconfirmed batches.
fn compute_timeout(lane: Lane, queued_weight: u64) -> Duration {
    2 * lane.get_mirror_timeout(queued_weight)
}

/// Returns whether there is another region, and `mirrors` may use a node of this one. That node counts in
/// every role, because a joining or leaving one is a mirror when no other answers.
fn is_required(context: &Context) -> bool {
    needs_remote_copies(context) && has_neighbor(context, 1)
}

/// Returns whether this is the only node of its region, whose mirror is the remote one, and it reaches no node.
pub(super) fn is_only_mirror_unreachable(context: &Context) -> bool {
    context.peers.is_alone() && needs_remote_copies(context) && !has_neighbor(context, 1)
}

fn needs_remote_copies(context: &Context) -> bool {
    context.mirror_placement == MirrorPlacement::Remote && has_neighbor(context, 2)
}

fn has_neighbor(context: &Context, distance: u8) -> bool {
    let mut neighbors = context.peers.neighbors.iter();
    neighbors.any(|&node| context.topology.get_distance(context.node, node) == distance)
}

/// Returns the live nodes that serve in each other region, starting with the region after this node's.
fn list_remote_regions(context: &Context) -> Vec<Vec<NodeId>> {
    let (topology, own_region) = (&context.topology, context.topology.get_region(context.node));
    let mut regions = BTreeMap::<_, Vec<_>>::new();
    for node in topology.query_layout.nodes.iter().map(|node| node.id) {
        let region = topology.get_region(node);
        if region != own_region && !context.peers.is_down(node) {
            regions.entry((region < own_region, region)).or_default().push(node);
        }
    }
    regions.into_values().collect()
}

/// Returns the node of the next region that has the rank of this node in its own, unless that is suspected.
pub(super) fn choose_preferred_node(context: &Context) -> Option<NodeId> {
    let is_near = |&node: &NodeId| context.topology.get_distance(context.node, node) == 1;
    let rank =
        context.topology.list_nodes().filter(|node| *node < context.node && is_near(node)).count();
    let rotate_nodes = |mut nodes: Vec<NodeId>| {
        let index = rank % nodes.len();
        nodes.rotate_left(index);
        nodes
    };
    let nodes = list_remote_regions(context).into_iter().flat_map(rotate_nodes);
    nodes.min_by_key(|&node| !context.peers.is_responsive(node))
}

/// Sends `message` to a sample of each other region, except `excluded_node`. Returns whether there is any
/// such node.
fn send_to_sample(context: &mut Context, message: &Message, excluded_node: Option<NodeId>) -> bool {
    let mut sample = Vec::new();
    for mut nodes in list_remote_regions(context) {
        nodes.retain(|&node| Some(node) != excluded_node);
        sample.extend(nodes.sample(&mut context.random, PROBED_NODES_PER_REGION));
    }
    for &node in &sample {
        context.send_message(node, TrafficClass::Commit, message.clone());
    }
    !sample.is_empty()
}
