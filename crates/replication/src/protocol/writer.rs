//! Group commit for one lane (I1).
//!
//! Commits queue while a batch is being written, and form the next one. A batch goes to the local
//! log and to the mirrors at once. Batches are acknowledged in order, each when it is durable here,
//! at one mirror and in another region (`remote_mirror`). New batches wait while reachable replicas are a whole window behind.
//!
//! A commit with a [`CommitFence`] starts once all earlier ones are mirrored, in a batch of its own. That goes to
//! the local log and to another region only after the wait for the mirror. So a restart cannot publish it if the
//! other nodes know nothing of it. If the mirror refuses it, the commit is *abandoned* as in a crash: it never enters
//! the local log, its origin gets no further commit, and it applies only if another mirror has it.
//!
//! A failed write fails all waiting commits and refuses new ones. The batch is written again until
//! that succeeds, because mirrors may hold it and an origin has no gaps.
//!
//! One damaged frame would make all later commits of its origin void. So a batch that is acknowledged
//! without a mirror is written a second time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rumordb_types::{
    CommitId, ConflictRule, HybridTimestamp, OriginId, RuleContext, SqlError, SqlResult, SqlState,
    VersionVector,
};

use super::context::Context;
use super::mirrors::Mirrors;
use super::origins::{OriginPool, Requester};
use super::release::Release;
use super::remote_mirror::RemoteMirror;
use super::{Lane, LogRange, LogTicket, RequestId, Response, View};
use crate::batch::{Batch, PreparedCommit};
use crate::log::LogEntry;
use crate::worker::Job;
use crate::{CommitFence, CommitReceipt};

/// It covers a round trip between regions, during which a fast disk writes a batch each millisecond.
const MAX_UNACKNOWLEDGED_BATCH_COUNT: usize = 64;
/// The conflict rule allows for a wait of this length in the queue.
const MAX_QUEUE_MICROSECONDS: u64 = 1_000_000;
const WRITE_RETRY_INTERVAL: Duration = Duration::from_millis(500);
const AMBIGUOUS_COMMIT_HINT: &str = "The transaction may still take effect, as a whole.";

pub(super) struct Writer {
    lane: Lane,
    origins: OriginPool,
    mirrors: Mirrors,
    remote_mirror: RemoteMirror,
    /// The commits without a batch, each with the cluster time of its arrival, less the recent jumps.
    queue: VecDeque<(RequestId, PreparedCommit, u64)>,
    /// The number of commits that have entered `queue`.
    pub accepted_count: u64,
    /// The number of commits in `queue` with a fence.
    fenced_count: usize,
    /// The last commit with a fence of each origin, and those of them that are abandoned.
    fenced_commits: VersionVector,
    abandoned_commits: VersionVector,
    pending: VecDeque<PendingBatch>,
    /// The error of the last write, while a batch waits to be written again.
    failure: Option<SqlError>,
    /// The field of this name in the last view.
    has_unavailable_commits: bool,
}

struct PendingBatch {
    batch: Arc<Batch>,
    /// The request of each commit. It is empty once they have failed.
    requests: Vec<Requester>,
    state: WriteState,
    /// Whether the wait for the near mirror has ended.
    is_mirrored: bool,
    start_time: Duration,
}

impl PendingBatch {
    /// Returns whether it has the fenced `commit`, and the wait for a mirror has not ended.
    fn is_awaiting_mirror(&self, commit: CommitId) -> bool {
        matches!(self.state, WriteState::AwaitingMirror { .. })
            && (self.batch.origin, self.batch.get_end()) == (commit.origin, commit.sequence)
    }
}

#[derive(PartialEq)]
enum WriteState {
    AwaitingMirror { needs_mirror: bool },
    Writing,
    Failed { retry_time: Duration },
    Durable,
}

impl Writer {
    pub fn new(context: &mut Context, lane: Lane) -> Self {
        Self {
            lane,
            origins: OriginPool::new(context, lane),
            mirrors: Mirrors::new(lane),
            remote_mirror: RemoteMirror::new(lane),
            queue: VecDeque::new(),
            accepted_count: 0,
            fenced_count: 0,
            fenced_commits: VersionVector::default(),
            abandoned_commits: VersionVector::default(),
            pending: VecDeque::new(),
            failure: None,
            has_unavailable_commits: false,
        }
    }

    pub fn get_origins(&self) -> &OriginPool {
        &self.origins
    }

    /// Also replaces the origins whose commits may be or depend on the unavailable commits of `view`.
    pub fn replace_abandoned_origins(&mut self, context: &mut Context, view: &View) {
        let had_unavailable_commits =
            std::mem::replace(&mut self.has_unavailable_commits, view.has_unavailable_commits);
        if self.mirrors.take_abandonment(context)
            || (view.has_unavailable_commits
                && !had_unavailable_commits
                && !self.origins.is_empty())
        {
            self.origins.replace_origins(context);
        }
    }

    pub fn get_mirrors(&mut self) -> &mut Mirrors {
        &mut self.mirrors
    }

    pub fn get_remote_mirror(&mut self) -> &mut RemoteMirror {
        &mut self.remote_mirror
    }

    /// Handles the deadlines of the remote mirror, and replaces the origins if it returns to a backlog.
    pub fn advance_remote_mirror(&mut self, context: &mut Context, release: &Release) {
        if self.remote_mirror.advance_phase(context, &self.origins, release) {
            self.origins.replace_origins(context);
        }
    }

    /// Returns whether `origin` can get further batches.
    pub fn is_writing_origin(&self, origin: OriginId) -> bool {
        self.origins.contains_origin(origin)
            || self.pending.iter().any(|pending| pending.batch.origin == origin)
    }

    /// Returns whether `end` is or follows an abandoned commit, and all earlier batches of its origin are complete.
    pub fn has_abandoned_commit(&self, end: CommitId) -> bool {
        (1..=end.sequence).contains(&self.abandoned_commits.get_sequence(end.origin))
            && !self.is_writing_origin(end.origin)
    }

    /// Returns whether a mirror must push `range`, because this node cannot push a fenced commit of its origin.
    /// The writes behind that fence wait for its publication.
    pub fn needs_takeover(&self, range: LogRange, is_disk_hung: bool) -> bool {
        let LogRange { origin, from, to } = range;
        self.has_abandoned_commit(CommitId { origin, sequence: to })
            || ((is_disk_hung || self.failure.is_some())
                && from < self.fenced_commits.get_sequence(origin))
    }

    /// Lets the fenced `commit` enter the local log without a confirmation, because a mirror is writing it.
    /// That mirror publishes it however long its disk hangs, so an abandonment would only hide it from this node.
    pub fn record_admission(&mut self, commit: CommitId) {
        if let Some(pending) =
            self.pending.back_mut().filter(|last| last.is_awaiting_mirror(commit))
        {
            pending.state = WriteState::AwaitingMirror { needs_mirror: false };
        }
    }

    /// Abandons the fenced `commit`, unless the wait for its mirror has ended.
    pub fn abandon_commit(&mut self, context: &mut Context, commit: CommitId) {
        let is_awaiting_mirror = |pending: &mut PendingBatch| pending.is_awaiting_mirror(commit);
        let Some(pending) = self.pending.pop_back_if(is_awaiting_mirror) else { return };
        tracing::warn!(%commit, "abandoning a fenced commit that no mirror has confirmed");
        self.abandoned_commits.advance_origin(commit.origin, commit.sequence);
        self.mirrors.remove_batch(&pending.batch);
        context.remove_mirrored_commit(commit);
        if self.origins.contains_origin(commit.origin) {
            self.origins.replace_origins(context);
        }
        let message = "the commit was not confirmed by another node before its fence ended";
        let error = SqlError::new(SqlState::STATEMENT_COMPLETION_UNKNOWN, message)
            .with_hint(AMBIGUOUS_COMMIT_HINT);
        for Requester { id, .. } in pending.requests {
            context.send_response(id, Err(error.clone()));
        }
    }

    pub fn queue_commit(
        &mut self,
        context: &mut Context,
        id: RequestId,
        mut commit: PreparedCommit,
    ) {
        commit.fence.take_if(|_| context.peers.neighbors.is_empty());
        self.accepted_count += u64::from(self.failure.is_none());
        match &self.failure {
            Some(error) => context.send_response(id, Err(error.clone())),
            None => {
                context.record_timestamp(commit.token.timestamp);
                self.fenced_count += usize::from(commit.fence.is_some());
                let window = ConflictRule::VISIBILITY_DELAY_MICROSECONDS;
                let time = context.clocks.find_lowest_time(window);
                let time = commit.arrival_time.map_or(time, |arrival| arrival.0.min(time));
                self.queue.push_back((id, commit, time))
            }
        }
    }

    /// Returns when the batch that is being written has started, unless writes are failing.
    pub fn get_write_start_time(&self) -> Option<Duration> {
        let pending = self.pending.iter().find(|pending| pending.state == WriteState::Writing)?;
        self.failure.is_none().then_some(pending.start_time)
    }

    /// Returns the number of accepted commits that have got an id, or have failed.
    pub fn count_dequeued_commits(&self) -> u64 {
        self.accepted_count - self.queue.len() as u64
    }

    /// Iterates over the origin and the last sequence of each unacknowledged batch.
    pub fn list_pending_ends(&self) -> impl Iterator<Item = (OriginId, u64)> {
        self.pending.iter().map(|pending| (pending.batch.origin, pending.batch.get_end()))
    }

    /// Returns whether every commit has ended.
    pub fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.pending.is_empty()
    }

    /// Returns whether commits are queued and the previous batch does not delay them.
    pub fn can_start_batch(&self) -> bool {
        let weight: u64 = self.pending.iter().map(|pending| pending.batch.get_weight()).sum();
        !self.queue.is_empty()
            && self.pending.len() < MAX_UNACKNOWLEDGED_BATCH_COUNT
            && weight < self.lane.get_window_size()
            && self.pending.iter().all(|pending| {
                pending.state == WriteState::Durable
                    && (pending.is_mirrored || self.fenced_count == 0)
            })
    }

    /// Starts a batch for each origin that receives queued commits.
    pub fn start_batches(
        &mut self,
        context: &mut Context,
        view: &View,
        last_timestamp: &mut HybridTimestamp,
    ) {
        self.origins.adopt_view(view);
        let rule = view.build_conflict_rule(context.unix_microseconds);
        // A write without a read must follow the visible ones too, whatever their nodes' clocks show.
        *last_timestamp = view.get_readable_cut().timestamp.max(*last_timestamp);
        context.record_timestamp(*last_timestamp);
        let time = context.get_cluster_time();
        let (mut weight, mut is_first, mut fence) = (0, true, None);
        while weight < self.lane.get_transfer_size(context.buffer_size)
            && fence.is_none()
            && let Some((id, mut commit, arrival_time)) =
                self.queue.pop_front_if(|(_, commit, _)| is_first || commit.fence.is_none())
        {
            (weight, is_first, fence) = (weight + commit.weight, false, commit.fence);
            self.fenced_count -= usize::from(fence.is_some());
            commit.rule = adapt_rule(context, &rule, arrival_time);
            if let Some(commits) = &mut commit.readable_commits {
                *commits = view.list_readable_commits(&rule);
            }
            let timestamp = (commit.token.timestamp.max(*last_timestamp)).compute_successor(time);
            *last_timestamp = timestamp;
            let void_commits = commit.remove_void_dependencies(view.get_seals());
            self.origins.reserve_ddl_origin(context, view, &commit);
            self.origins.add_commit(context, Requester { id, void_commits }, timestamp, commit);
        }
        for (batch, requests) in self.origins.take_batches() {
            let state = if let Some(CommitFence { needs_mirror, .. }) = fence {
                // No local write completes to start the wait, and an isolated node gets no reply.
                context.start_timer(Duration::from_micros(1));
                self.fenced_commits.advance_origin(batch.origin, batch.get_end());
                WriteState::AwaitingMirror { needs_mirror }
            } else {
                write_batch(context, self.lane, &batch);
                self.remote_mirror.send_batch(context, &batch);
                WriteState::Writing
            };
            self.mirrors.send_batch(context, batch.clone(), fence);
            self.pending.push_back(PendingBatch {
                batch,
                requests,
                state,
                is_mirrored: false,
                start_time: context.now,
            });
        }
    }

    pub fn handle_write(
        &mut self,
        context: &mut Context,
        batch: &Arc<Batch>,
        result: &SqlResult<()>,
    ) {
        let state = match result {
            Ok(()) => {
                self.remote_mirror.record_write(context, batch);
                WriteState::Durable
            }
            Err(_) => WriteState::Failed { retry_time: context.now + WRITE_RETRY_INTERVAL },
        };
        if let Some(pending) =
            self.pending.iter_mut().find(|other| Arc::ptr_eq(&other.batch, batch))
        {
            pending.state = state;
        }
        if let Err(error) = result {
            self.fail_requests(context, error);
        } else if self.pending.iter().all(|pending| pending.state == WriteState::Durable) {
            self.failure = None;
        }
    }

    fn fail_requests(&mut self, context: &mut Context, cause: &SqlError) {
        let error = SqlError::new(cause.state, format!("could not write the commit log: {cause}"));
        let ambiguous_error = error.clone().with_hint(AMBIGUOUS_COMMIT_HINT);
        for Requester { id, .. } in
            self.pending.iter_mut().flat_map(|pending| pending.requests.drain(..))
        {
            context.send_response(id, Err(ambiguous_error.clone()));
        }
        for (id, ..) in self.queue.drain(..) {
            context.send_response(id, Err(error.clone()));
        }
        (self.failure, self.fenced_count) = (Some(error), 0);
    }

    /// Retries failed writes, and returns the oldest batch with its requests if it is complete.
    pub fn take_complete_batch(
        &mut self,
        context: &mut Context,
    ) -> Option<(Arc<Batch>, Vec<Requester>)> {
        for pending in &mut self.pending {
            if let WriteState::Failed { retry_time } = pending.state
                && context.is_due(retry_time)
            {
                pending.state = WriteState::Writing;
                write_batch(context, self.lane, &pending.batch);
            }
        }
        for pending in self.pending.iter_mut().filter(|pending| !pending.is_mirrored) {
            if let WriteState::AwaitingMirror { needs_mirror } = pending.state
                && self.mirrors.complete_batch(context, &pending.batch)
            {
                if needs_mirror && !self.mirrors.is_confirmed(&pending.batch) {
                    let (origin, sequence) = (pending.batch.origin, pending.batch.get_end());
                    self.abandon_commit(context, CommitId { origin, sequence });
                    break;
                }
                (pending.state, pending.start_time) = (WriteState::Writing, context.now);
                write_batch(context, self.lane, &pending.batch);
                self.remote_mirror.send_batch(context, &pending.batch);
            }
            pending.is_mirrored = pending.state == WriteState::Durable
                && self.mirrors.complete_batch(context, &pending.batch);
            if !pending.is_mirrored {
                break;
            }
            if context.peers.is_alone() && !context.peers.neighbors.is_empty() {
                context.run_job(Lane::Bulk, Job::CopyBatch(pending.batch.clone()));
            }
        }
        let is_complete = |pending: &mut PendingBatch| {
            pending.is_mirrored && !self.remote_mirror.is_awaiting(&pending.batch)
        };
        let PendingBatch { batch, requests, .. } = self.pending.pop_front_if(is_complete)?;
        Some((batch, requests))
    }
}

/// Returns `rule` for a commit that arrived at `arrival_time`. If it has long been queued, as behind a
/// hung disk, it must not count the writes of that time as seen. A jump of the clock has the same effect: it
/// makes recent deletions seem old.
fn adapt_rule(context: &Context, rule: &ConflictRule, arrival_time: u64) -> ConflictRule {
    if context.get_cluster_time().saturating_sub(arrival_time) < MAX_QUEUE_MICROSECONDS {
        return rule.clone();
    }
    let time =
        HybridTimestamp(arrival_time.saturating_sub(ConflictRule::VISIBILITY_DELAY_MICROSECONDS));
    let late_since = rule.get_context().map_or(time, |rule| rule.late_since.min(time));
    let mut late_nodes: Vec<_> = context.topology.list_nodes().collect();
    late_nodes.sort_unstable();
    RuleContext { late_nodes, late_since, ..rule.get_context().cloned().unwrap_or_default() }.into()
}

fn write_batch(context: &mut Context, lane: Lane, batch: &Arc<Batch>) {
    let (ticket, entry) = (LogTicket::Own(batch.clone()), LogEntry::Batch(batch.clone()));
    context.run_job(lane, Job::WriteLog { ticket, entry });
}

/// Sends the receipts of a complete batch. A token keeps the commits that have become void since the
/// batch began, so that the session's next query reports them.
pub(super) fn acknowledge_batch(context: &mut Context, batch: &Batch, requests: Vec<Requester>) {
    for (sequence, request) in (batch.from + 1..).zip(requests) {
        let id = CommitId { origin: batch.origin, sequence };
        let mut token = batch.build_token(sequence);
        for &CommitId { origin, sequence } in &request.void_commits {
            token.vector.advance_origin(origin, sequence);
        }
        context.send_response(
            request.id,
            Ok(Response::Committed(CommitReceipt {
                id,
                timestamp: batch.get_commit_timestamp(sequence),
                token,
            })),
        );
    }
}
