//! Confirms a frontier at which hidden data may be destroyed (I9).
//!
//! A statement such as `DROP TABLE` only hides data, and writes that have not seen its commit can
//! still be on any node. The node that wants to destroy the data asks all members twice:
//!
//! 1. Each tells which of the hiding commits it *reads*: those in its stored stable frontier, its
//!    replicas, and the cuts of all its transactions. Each commit that it accepts later has seen them.
//! 2. Each reports the commits in its log, its replicas and its frontier, once it has assigned ids to
//!    the commits that were queued.
//!
//! The first stable frontier that holds all reported commits is *confirmed*. One round would miss a
//! commit that is acknowledged after its mirror's answer, by a node that loses its disk before its own.
//! For the same reason, both rounds start again if a member has restarted between its two answers.
//! They also do if the layout state changes, because a new member may have taken writes.
//!
//! A round costs one request and one reply for each member, and runs only while a caller waits.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rumordb_types::{CommitId, NodeId, VersionVector};
use serde::{Deserialize, Serialize};

use super::context::Context;
use super::{Message, Protocol, RequestId, Response, View};
use crate::{ConfirmationRequest, FrontierConfirmation};

const RESEND_INTERVAL: Duration = Duration::from_millis(250);
/// The most requests that one confirmation repeats in each [`RESEND_INTERVAL`], on average.
const MAX_REPEATED_REQUEST_COUNT: usize = 32;

/// A message of a confirmation. An `id` pairs a reply with its round.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ConfirmationMessage {
    /// Asks which of `hiding_commits` the receiver reads.
    ReadRequest { id: u64, hiding_commits: VersionVector },
    /// Asks for all commits that the receiver knows.
    CommitsRequest { id: u64 },
    /// The answer to either request.
    Reply { id: u64, boot_id: u64, layout_digest: u64, commits: VersionVector },
    /// The sender's last confirmation has failed because of `nodes`. That is valid for `lifetime`.
    BlockingNodes { nodes: BTreeSet<NodeId>, lifetime: Duration },
}

#[derive(Default)]
pub(super) struct Confirmations {
    attempts: Vec<Attempt>,
    /// The commits that the cuts of all local transactions hold, if there can be transactions.
    pub transaction_bound: Option<VersionVector>,
    /// Is generated for the first reply.
    boot_id: Option<u64>,
    /// Each node's unanswered request of the second round: its id, and the number of commits that each
    /// writer had accepted at its arrival.
    requests: BTreeMap<NodeId, (u64, [u64; 2])>,
    /// The members that block a purge, and when that information expires.
    blocking_nodes: Option<(BTreeSet<NodeId>, Duration)>,
}

/// The state of one request.
struct Attempt {
    request_id: RequestId,
    request: ConfirmationRequest,
    start_time: Duration,
    layout_digest: u64,
    round: Round,
    round_id: u64,
    send_time: Duration,
    /// The replies of the first round: the boot of each member, and the hiding commits that it reads.
    readers: BTreeMap<NodeId, (u64, VersionVector)>,
    /// The members that have replied in the second round.
    reporters: BTreeSet<NodeId>,
    reported_commits: VersionVector,
}

#[derive(Clone, Copy, PartialEq)]
enum Round {
    First,
    Second,
}

impl Confirmations {
    pub fn start_attempt(
        &mut self,
        context: &mut Context,
        request_id: RequestId,
        request: ConfirmationRequest,
    ) {
        self.attempts.push(Attempt {
            request_id,
            request,
            start_time: context.now,
            layout_digest: context.topology.digest,
            round: Round::First,
            round_id: context.generate_id(),
            send_time: Duration::ZERO,
            readers: BTreeMap::new(),
            reporters: BTreeSet::new(),
            reported_commits: VersionVector::default(),
        });
    }

    /// Returns the members that the last confirmation at any node has found to block a purge.
    pub fn list_blocking_nodes(&self, now: Duration) -> BTreeSet<NodeId> {
        let known = self.blocking_nodes.as_ref().filter(|(_, expiry_time)| now < *expiry_time);
        known.map(|(nodes, _)| nodes.clone()).unwrap_or_default()
    }

    fn send_reply(&mut self, context: &mut Context, node: NodeId, id: u64, commits: VersionVector) {
        let boot_id = *self.boot_id.get_or_insert_with(|| context.generate_id());
        let layout_digest = context.topology.digest;
        let reply = ConfirmationMessage::Reply { id, boot_id, layout_digest, commits };
        context.send_control_message(node, Message::Confirmation(reply));
    }
}

impl Protocol {
    pub(super) fn handle_confirmation(&mut self, sender: NodeId, message: ConfirmationMessage) {
        let Self { context, confirmations, .. } = self;
        match message {
            ConfirmationMessage::ReadRequest { id, mut hiding_commits } => {
                let frontier = self.gossiper.get_frontier();
                hiding_commits.meet(&self.view.build_minimum_vector());
                hiding_commits.meet(&self.replicas.build_read_vector(context, frontier));
                confirmations.transaction_bound.iter().for_each(|bound| hiding_commits.meet(bound));
                // A resuming node takes writes, and no replica keeps its catalog current.
                if self.recovery.is_ready() && !context.topology.is_resuming(context.node) {
                    confirmations.send_reply(context, sender, id, hiding_commits);
                }
            }
            ConfirmationMessage::CommitsRequest { id } => {
                if confirmations
                    .requests
                    .get(&sender)
                    .is_none_or(|peer_request| peer_request.0 != id)
                {
                    let counts = self.writers.each_ref().map(|writer| writer.accepted_count);
                    confirmations.requests.insert(sender, (id, counts));
                }
            }
            ConfirmationMessage::Reply { id, boot_id, layout_digest, commits } => {
                let mut attempts = confirmations.attempts.iter_mut();
                if let Some(attempt) = attempts.find(|attempt| attempt.round_id == id)
                    && attempt.layout_digest == layout_digest
                {
                    attempt.record_reply(context, sender, boot_id, commits);
                }
            }
            ConfirmationMessage::BlockingNodes { nodes, lifetime } => {
                confirmations.blocking_nodes = Some((nodes, context.now.saturating_add(lifetime)));
                self.is_view_stale = true;
            }
        }
    }

    /// Answers the requests of second rounds, and advances the confirmations of this node.
    pub(super) fn advance_confirmations(&mut self) {
        for (node, (id, counts)) in std::mem::take(&mut self.confirmations.requests) {
            let mut writers = self.writers.iter().zip(counts);
            if writers.all(|(writer, count)| writer.count_dequeued_commits() >= count) {
                let commits = self.collect_known_commits();
                self.confirmations.send_reply(&mut self.context, node, id, commits);
            } else {
                self.confirmations.requests.insert(node, (id, counts));
            }
        }
        let Self { context, confirmations, view, .. } = self;
        let has_announcement = !confirmations.attempts.is_empty()
            && !confirmations.list_blocking_nodes(context.now).is_empty();
        confirmations.attempts.retain_mut(|attempt| {
            let Some(result) = attempt.advance_rounds(context, view) else { return true };
            let mut nodes = result.blocking_nodes.clone();
            nodes.retain(|_| !attempt.request.is_forced);
            if has_announcement || !nodes.is_empty() {
                // The caller repeats a failed request after less than its timeout.
                let lifetime = attempt.request.timeout.saturating_mul(2);
                let message = ConfirmationMessage::BlockingNodes { nodes, lifetime };
                send_to_nodes(context, list_reachable_nodes(context), &message);
            }
            context.send_response(attempt.request_id, Ok(Response::Confirmation(result)));
            false
        });
    }

    /// Includes the batches after a gap in the log, which another mirror may fill.
    fn collect_known_commits(&self) -> VersionVector {
        let mut commits = self.gossiper.get_frontier().build_vector();
        self.replicas.list_vectors().for_each(|(_, vector)| commits.join(vector));
        self.handovers.list_replicas().for_each(|(_, vector)| commits.join(vector));
        let log_ends = self.holders.iter().map(|(&origin, holder)| (origin, holder.held.get_end()));
        let pending_ends = self.writers.iter().flat_map(|writer| writer.list_pending_ends());
        commits.join(&log_ends.chain(pending_ends).collect());
        commits
    }
}

impl Attempt {
    fn start_round(&mut self, context: &mut Context, round: Round) {
        (self.round, self.round_id) = (round, context.generate_id());
        (self.layout_digest, self.send_time) = (context.topology.digest, Duration::ZERO);
        self.reporters.clear();
        self.reported_commits = VersionVector::default();
        if round == Round::First {
            self.readers.clear();
        }
    }

    fn record_reply(
        &mut self,
        context: &mut Context,
        node: NodeId,
        boot_id: u64,
        commits: VersionVector,
    ) {
        if self.round == Round::First {
            self.readers.insert(node, (boot_id, commits));
        } else if self.readers.get(&node).is_some_and(|reader| reader.0 != boot_id) {
            self.start_round(context, Round::First);
        } else if self.reporters.insert(node) {
            self.reported_commits.join(&commits);
        }
    }

    /// Sends the requests that are due, or returns the result.
    fn advance_rounds(
        &mut self,
        context: &mut Context,
        view: &View,
    ) -> Option<FrontierConfirmation> {
        if self.layout_digest != context.topology.digest {
            self.start_round(context, Round::First);
        }
        let ConfirmationRequest { is_forced, timeout, .. } = self.request;
        let down_nodes = context.topology.list_nodes().filter(|&node| context.peers.is_down(node));
        let down_nodes: BTreeSet<_> = down_nodes.collect();
        if !is_forced && !down_nodes.is_empty() {
            return Some(self.build_failure(view, down_nodes));
        }
        let mut nodes = list_reachable_nodes(context);
        if self.round == Round::First {
            let awaited_nodes = self.select_non_readers(nodes.iter().copied());
            let is_overdue = context.is_due(self.start_time.saturating_add(timeout / 2));
            // Long transactions that overlap must not block the earlier hiding commits too.
            let has_replies = is_forced || nodes.iter().all(|node| self.readers.contains_key(node));
            if !(awaited_nodes.is_empty() || is_overdue && has_replies) {
                if context.is_due(self.start_time.saturating_add(timeout)) {
                    return Some(self.build_failure(view, awaited_nodes));
                }
                self.send_requests(context, awaited_nodes);
                return None;
            }
            let hiding_commits = self.find_read_commits(context);
            if !is_forced && hiding_commits.is_empty() && !awaited_nodes.is_empty() {
                return Some(
                    self.build_failure(view, self.find_first_round_blockers(context, view)),
                );
            }
            self.start_round(context, Round::Second);
        }
        nodes.retain(|node| self.readers.contains_key(node) && !self.reporters.contains(node));
        let delaying_nodes = match nodes.is_empty() {
            true => find_delaying_nodes(context, view, &self.reported_commits),
            false => nodes.clone(),
        };
        if delaying_nodes.is_empty() {
            return Some(self.build_result(context, view));
        } else if context.is_due(self.start_time.saturating_add(timeout)) {
            return Some(self.build_failure(view, &delaying_nodes | &down_nodes));
        }
        self.send_requests(context, nodes);
        None
    }

    fn send_requests(&mut self, context: &mut Context, nodes: BTreeSet<NodeId>) {
        if nodes.is_empty() || !context.is_due(self.send_time) {
            return;
        }
        let interval_count = nodes.len().div_ceil(MAX_REPEATED_REQUEST_COUNT) as u32;
        self.send_time = context.start_timer(RESEND_INTERVAL * interval_count);
        let (id, hiding_commits) = (self.round_id, self.request.hiding_commits.clone());
        let peer_request = match self.round {
            Round::First => ConfirmationMessage::ReadRequest { id, hiding_commits },
            Round::Second => ConfirmationMessage::CommitsRequest { id },
        };
        send_to_nodes(context, nodes, &peer_request);
    }

    /// Returns those of `nodes` that are not known to read all hiding commits.
    fn select_non_readers(&self, nodes: impl Iterator<Item = NodeId>) -> BTreeSet<NodeId> {
        let reads_all =
            |(_, commits): &(_, VersionVector)| commits.covers(&self.request.hiding_commits);
        nodes.filter(|node| !self.readers.get(node).is_some_and(reads_all)).collect()
    }

    /// Returns the hiding commits that every member reads.
    fn find_read_commits(&self, context: &Context) -> VersionVector {
        let mut commits = self.request.hiding_commits.clone();
        for node in context.topology.list_nodes() {
            let Some((_, read)) = self.readers.get(&node) else { return VersionVector::default() };
            commits.meet(read);
        }
        commits
    }

    /// No node reads a commit that is not stable, so the cause of that is named instead of all nodes.
    fn find_first_round_blockers(&self, context: &Context, view: &View) -> BTreeSet<NodeId> {
        let nodes = find_delaying_nodes(context, view, &self.request.hiding_commits);
        if nodes.is_empty() {
            self.select_non_readers(context.topology.list_nodes())
        } else {
            nodes
        }
    }

    /// Returns the result once the stable frontier holds all reported commits.
    fn build_result(&self, context: &Context, view: &View) -> FrontierConfirmation {
        let members = context.topology.list_nodes();
        let absent_nodes: BTreeSet<_> =
            members.filter(|node| !self.reporters.contains(node)).collect();
        let hiding_commits = absent_nodes.is_empty().then(|| self.find_read_commits(context));
        FrontierConfirmation {
            cut: view.get_stable_cut().clone(),
            hiding_commits: hiding_commits.unwrap_or_default(),
            blocking_nodes: &absent_nodes | &self.find_first_round_blockers(context, view),
        }
    }

    fn build_failure(&self, view: &View, blocking_nodes: BTreeSet<NodeId>) -> FrontierConfirmation {
        let (cut, hiding_commits) = (view.get_readable_cut().clone(), VersionVector::default());
        FrontierConfirmation { cut, hiding_commits, blocking_nodes }
    }
}

/// Returns the nodes because of which the stable frontier lacks `commits`. There is at least one if it does.
fn find_delaying_nodes(
    context: &Context,
    view: &View,
    commits: &VersionVector,
) -> BTreeSet<NodeId> {
    let (stable, newest) = (&view.get_stable_cut().vector, &view.newest.frontier);
    if stable.covers(commits) {
        return BTreeSet::new();
    }
    let valid_commits = view.get_seals().select_valid_commits(commits);
    let ends = valid_commits.iter().map(|(origin, sequence)| CommitId { origin, sequence });
    let (published, unpublished): (Vec<_>, Vec<_>) = ends
        .filter(|&end| !stable.contains_commit(end))
        .partition(|&end| newest.covers_commit(end));
    let mut nodes: BTreeSet<_> =
        unpublished.iter().map(|end| context.topology.find_origin_owner(end.origin)).collect();
    if !published.is_empty() {
        nodes.extend(
            context.topology.list_nodes().filter(|&node| view.delays_stable_frontier(node)),
        );
        if nodes.is_empty() {
            nodes.insert(context.node);
        }
    }
    nodes
}

fn list_reachable_nodes(context: &Context) -> BTreeSet<NodeId> {
    context.topology.list_nodes().filter(|&node| !context.peers.is_down(node)).collect()
}

fn send_to_nodes(context: &mut Context, nodes: BTreeSet<NodeId>, message: &ConfirmationMessage) {
    for node in nodes {
        context.send_control_message(node, Message::Confirmation(message.clone()));
    }
}
