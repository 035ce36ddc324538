//! Group commit for one lane (I1).
//!
//! Commits queue while a batch is being written, and form the next one. A batch goes to the local
//! log and to the mirrors at once. Batches are acknowledged in order, each when it is durable here,
//! at one mirror and in another region (`remote_mirror`). New batches wait while reachable replicas are a whole window behind.
//!
//! A commit with `is_mirrored_first` starts once all earlier ones are mirrored, and its batch goes to the local
//! log only after the wait for the mirror. So a restart cannot publish it if the other nodes know nothing of it.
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
    CommitId, ConflictRule, HybridTimestamp, OriginId, RuleContext, SqlError, SqlResult,
};

use super::context::Context;
use super::mirrors::Mirrors;
use super::origins::{OriginPool, Requester};
use super::release::Release;
use super::remote_mirror::RemoteMirror;
use super::{Lane, LogTicket, RequestId, Response, View};
use crate::CommitReceipt;
use crate::batch::{Batch, PreparedCommit};
use crate::log::LogEntry;
use crate::worker::Job;

/// It covers a round trip between regions, during which a fast disk writes a batch each millisecond.
const MAX_UNACKNOWLEDGED_BATCH_COUNT: usize = 64;
/// The conflict rule allows for a wait of this length in the queue.
const MAX_QUEUE_MICROSECONDS: u64 = 1_000_000;
const WRITE_RETRY_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct Writer {
    lane: Lane,
    origins: OriginPool,
    mirrors: Mirrors,
    remote_mirror: RemoteMirror,
    /// The commits without a batch, each with the cluster time of its arrival, less the recent jumps.
    queue: VecDeque<(RequestId, PreparedCommit, u64)>,
    /// The number of commits that have entered `queue`.
    pub accepted_count: u64,
    /// The number of commits in `queue` with `is_mirrored_first`.
    mirrored_first_count: usize,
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

#[derive(PartialEq)]
enum WriteState {
    AwaitingMirror,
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
            mirrored_first_count: 0,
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

    pub fn queue_commit(&mut self, context: &mut Context, id: RequestId, commit: PreparedCommit) {
        self.accepted_count += u64::from(self.failure.is_none());
        match &self.failure {
            Some(error) => context.send_response(id, Err(error.clone())),
            None => {
                context.record_timestamp(commit.token.timestamp);
                self.mirrored_first_count += usize::from(commit.is_mirrored_first);
                let window = ConflictRule::VISIBILITY_DELAY_MICROSECONDS;
                self.queue.push_back((id, commit, context.clocks.find_lowest_time(window)))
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
                    && (pending.is_mirrored || self.mirrored_first_count == 0)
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
        let (mut weight, mut is_mirrored_first) = (0, false);
        while weight < self.lane.get_transfer_size(context.buffer_size)
            && let Some((id, mut commit, arrival_time)) = self.queue.pop_front()
        {
            weight += commit.weight;
            is_mirrored_first |= commit.is_mirrored_first;
            self.mirrored_first_count -= usize::from(commit.is_mirrored_first);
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
            let state = if is_mirrored_first {
                // No local write completes to start the wait, and a node without peers gets no reply.
                context.start_timer(Duration::from_micros(1));
                WriteState::AwaitingMirror
            } else {
                write_batch(context, self.lane, &batch);
                WriteState::Writing
            };
            self.remote_mirror.send_batch(context, &batch);
            self.mirrors.send_batch(context, batch.clone());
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
        let ambiguous_error =
            error.clone().with_hint("The transaction may still take effect, as a whole.");
        for Requester { id, .. } in
            self.pending.iter_mut().flat_map(|pending| pending.requests.drain(..))
        {
            context.send_response(id, Err(ambiguous_error.clone()));
        }
        for (id, ..) in self.queue.drain(..) {
            context.send_response(id, Err(error.clone()));
        }
        (self.failure, self.mirrored_first_count) = (Some(error), 0);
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
            if pending.state == WriteState::AwaitingMirror
                && self.mirrors.complete_batch(context, &pending.batch)
            {
                (pending.state, pending.start_time) = (WriteState::Writing, context.now);
                write_batch(context, self.lane, &pending.batch);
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
