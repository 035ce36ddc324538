//! Verifies the local replicas, and replaces a damaged one from its peers.
//!
//! One partition at a time, the node verifies all checksums and computes a digest at a published
//! cut. The other replicas compute theirs at the same cut. The replica is set aside if both of them
//! agree on another digest, or if it is damaged and one of them has verified its own checksums. So
//! the last copy of a page is never given up. The node then recovers as from an empty disk. Without
//! an intact peer, it fetches only the values that it cannot read (`repair`).
//!
//! A replica that has discarded rows for void DDL counts as damaged. Only if all have is that DDL repeated.
//!
//! All partitions are scrubbed once per interval, and after any read has failed.

mod repair;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use rumordb_network::TrafficClass;
use rumordb_storage::{RepairStep, ValueReply, ValueRequest};
use rumordb_types::{NodeId, PartitionId, VersionVector};
use serde::{Deserialize, Serialize};

use self::repair::Repair;
use super::context::Context;
use super::frontier::Frontier;
use super::replicas::Replicas;
use super::{Lane, Message};
use crate::worker::Job;

const RESEND_INTERVAL: Duration = Duration::from_secs(3);
const INITIAL_BACKOFF: Duration = Duration::from_secs(1);
const MAX_BACKOFF: Duration = Duration::from_secs(600);

/// Asks for the digest of `partition` at `cut`. With `is_thorough` all checksums are verified first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScrubRequest {
    pub(crate) id: u64,
    pub(crate) partition: PartitionId,
    pub(crate) cut: VersionVector,
    pub(crate) is_thorough: bool,
}

/// What a replica answers to a [`ScrubRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScrubResult {
    /// The digest at the cut.
    Digest(u128),
    /// A page is unreadable or has a wrong checksum.
    Damaged,
    /// The replica holds the cut and its checksums are right, but it has no digest there: it has
    /// discarded the rows of a table that was dropped later.
    Intact,
    /// The replica cannot reproduce the cut.
    Unavailable,
    /// The replica has discarded the rows of a void `DROP` or `TRUNCATE`.
    Discarded,
}

pub(super) struct Scrubber {
    interval: Duration,
    next_pass_time: Duration,
    /// The partitions that remain in this pass.
    pending: Vec<PartitionId>,
    round: Option<Round>,
    /// Whether a replica is damaged, or may be, so that another pass follows after the backoff.
    is_suspicious: bool,
    /// Doubles with each pass that leaves a replica damaged.
    backoff: Duration,
    earliest_pass_time: Duration,
    /// The requests that the worker has yet to finish.
    running_requests: BTreeSet<(NodeId, u64)>,
}

/// The scrub of one partition.
struct Round {
    request: ScrubRequest,
    results: BTreeMap<NodeId, ScrubResult>,
    send_time: Duration,
    is_setting_aside: bool,
    repair: Option<Repair>,
}

impl Scrubber {
    pub fn new(context: &mut Context, interval: Duration) -> Self {
        let delay = context.random.random_range(interval / 16..=interval);
        Self {
            interval,
            next_pass_time: context.now.saturating_add(delay),
            pending: Vec::new(),
            round: None,
            is_suspicious: false,
            backoff: INITIAL_BACKOFF,
            earliest_pass_time: Duration::ZERO,
            running_requests: BTreeSet::new(),
        }
    }

    pub fn record_read_failure(&mut self) {
        self.is_suspicious = true;
    }

    /// Ends the backoff, because a node has come back.
    pub fn reset_backoff(&mut self) {
        (self.backoff, self.earliest_pass_time) = (INITIAL_BACKOFF, Duration::ZERO);
    }

    /// Starts the job of `request`, unless it is running.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        requester: NodeId,
        request: ScrubRequest,
    ) {
        if self.admit_request(requester, request.id) {
            context.run_job(Lane::Bulk, Job::ScrubReplica { requester, request });
        }
    }

    /// Does the same for the `request` of a peer that repairs its replica.
    pub fn handle_value_request(
        &mut self,
        context: &mut Context,
        (requester, id): (NodeId, u64),
        request: Box<ValueRequest>,
    ) {
        if self.admit_request(requester, id) {
            context.run_job(Lane::Bulk, Job::ReadValues { requester, id, request });
        }
    }

    fn admit_request(&mut self, requester: NodeId, id: u64) -> bool {
        const MAX_RUNNING_REQUEST_COUNT: usize = 256;
        self.running_requests.len() < MAX_RUNNING_REQUEST_COUNT
            && self.running_requests.insert((requester, id))
    }

    pub fn send_values(
        &mut self,
        context: &mut Context,
        (requester, id): (NodeId, u64),
        reply: Option<ValueReply>,
    ) {
        self.running_requests.remove(&(requester, id));
        let message = Message::ValueReply { id, reply };
        context.send_message(requester, TrafficClass::Reconciliation, message);
    }

    pub fn handle_values(
        &mut self,
        context: &mut Context,
        (sender, id): (NodeId, u64),
        reply: Option<ValueReply>,
    ) {
        if let Some(Round { repair: Some(repair), .. }) = &mut self.round {
            repair.handle_reply(context, (sender, id), reply);
        }
    }

    pub fn handle_repair_step(&mut self, context: &mut Context, step: Option<RepairStep>) {
        if let Some(Round { repair: Some(repair), .. }) = &mut self.round {
            repair.handle_step(context, step);
        }
    }

    pub fn send_reply(
        &mut self,
        context: &mut Context,
        requester: NodeId,
        id: u64,
        result: ScrubResult,
    ) {
        self.running_requests.remove(&(requester, id));
        context.send_control_message(requester, Message::ScrubReply { id, result });
    }

    pub fn handle_reply(&mut self, node: NodeId, id: u64, result: ScrubResult) {
        if let Some(round) = self.round.as_mut().filter(|round| round.request.id == id) {
            round.results.insert(node, result);
        }
    }

    /// Ends the round whose replica has been set aside, or could not be.
    pub fn finish_repair(&mut self, is_repaired: bool) {
        self.round = None;
        self.is_suspicious |= !is_repaired;
        if is_repaired {
            self.backoff = INITIAL_BACKOFF;
        }
    }

    pub fn advance_scrub(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        frontier: &Frontier,
    ) {
        if let Some(round) = &mut self.round {
            let Some(is_damaged) = round.advance_round(context) else { return };
            self.round = None;
            self.is_suspicious |= is_damaged;
            self.earliest_pass_time = context.now + self.backoff;
        }
        if self.pending.is_empty() {
            self.start_pass(context, replicas);
        }
        if let Some(partition) = self.pending.pop()
            && let Some(replica) = replicas.get_replica(partition)
        {
            let mut cut = frontier.build_vector();
            cut.meet(&replica.vector);
            let request =
                ScrubRequest { id: context.generate_id(), partition, cut, is_thorough: true };
            self.handle_request(context, context.node, request.clone());
            let (results, send_time) = Default::default();
            self.round =
                Some(Round { request, results, send_time, is_setting_aside: false, repair: None });
        }
    }

    fn start_pass(&mut self, context: &mut Context, replicas: &Replicas) {
        if self.is_suspicious && context.is_due(self.earliest_pass_time) {
            self.backoff = (2 * self.backoff).min(MAX_BACKOFF);
        } else if context.is_due(self.next_pass_time) {
            self.backoff = INITIAL_BACKOFF;
        } else {
            return;
        }
        self.is_suspicious = false;
        self.next_pass_time = context.start_timer(self.interval);
        self.pending = replicas.list_partitions().collect();
    }
}

impl Round {
    /// Asks the peers once the own result is known. When the round is over without setting the
    /// replica aside, it returns whether that was damaged.
    fn advance_round(&mut self, context: &mut Context) -> Option<bool> {
        if let Some(repair) = &mut self.repair {
            return (!repair.advance_repair(context)).then_some(true);
        }
        let own_result = *self.results.get(&context.node).filter(|_| !self.is_setting_aside)?;
        let (partition, is_damaged) = (
            self.request.partition,
            matches!(own_result, ScrubResult::Damaged | ScrubResult::Discarded),
        );
        if self.has_better_copy(own_result) {
            self.is_setting_aside = true;
            context.run_job(Lane::Bulk, Job::QuarantineReplica(partition));
            return None;
        }
        let set = context.topology.get_set(context.find_set(partition));
        let mut awaited_nodes = set.nodes.clone();
        if awaited_nodes.iter().all(|node| self.results.get(node) == Some(&ScrubResult::Discarded))
        {
            context.run_job(Lane::Bulk, Job::RepeatVoidDrops(partition));
            return Some(true);
        }
        awaited_nodes
            .retain(|node| !self.results.contains_key(node) && !context.peers.is_down(*node));
        if awaited_nodes.is_empty()
            || matches!(own_result, ScrubResult::Intact | ScrubResult::Unavailable)
        {
            let differs =
                |result: &_| matches!(result, ScrubResult::Digest(_)) && *result != own_result;
            if is_damaged {
                tracing::error!(%partition, "a replica is damaged, and no peer has an intact copy");
            } else if self.results.values().any(differs) {
                tracing::error!(%partition, results = ?self.results, "the replicas' digests differ");
            }
            if own_result == ScrubResult::Damaged {
                self.repair = Some(Repair::new(context, partition));
                return None;
            }
            return Some(is_damaged);
        }
        if context.is_due(self.send_time) {
            self.send_time = context.start_timer(RESEND_INTERVAL);
            let request = ScrubRequest { is_thorough: is_damaged, ..self.request.clone() };
            for node in awaited_nodes {
                context.send_control_message(node, Message::Scrub(request.clone()));
            }
        }
        None
    }

    fn has_better_copy(&self, own_result: ScrubResult) -> bool {
        let is_other_digest = |result: &&ScrubResult| {
            matches!(result, ScrubResult::Digest(_)) && **result != own_result
        };
        let digests: Vec<_> = self.results.values().filter(is_other_digest).collect();
        match own_result {
            ScrubResult::Damaged | ScrubResult::Discarded => {
                !digests.is_empty()
                    || self.results.values().any(|result| *result == ScrubResult::Intact)
            }
            ScrubResult::Digest(_) => matches!(digests[..], [first, second] if first == second),
            ScrubResult::Intact | ScrubResult::Unavailable => false,
        }
    }
}
