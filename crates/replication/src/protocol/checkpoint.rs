//! Checkpoints of the frontiers, and the truncation of the log.
//!
//! Queries see a choice of frontiers only after it is durable in the local log, so no restart, not
//! even of the whole cluster, moves a node's visible state backwards. While the log cannot be
//! written, queries keep the last durable choice, and a notice says so.
//!
//! Damage at the end of a log looks like a torn write. If it took the frontier back at all nodes, commits that
//! every replica holds would become void. So the worker copies each checkpoint to a separate file before it
//! counts as durable. That copy is not synchronized, so another file has a durable one of a recent checkpoint.

use std::sync::Arc;
use std::time::Duration;

use rumordb_types::{ClientId, Cut, Seals, VersionVector};
use serde::{Deserialize, Serialize};

use super::bases::{BaseId, Bases, Layers};
use super::context::Context;
use super::frontier::Frontier;
use super::release::Release;
use super::retained::{Choice, RetainedFrontiers};
use super::topology::LayoutVersions;
use super::{ClientTable, Lane, LogTicket};
use crate::log::LogEntry;
use crate::worker::Job;

const TRUNCATION_INTERVAL: Duration = Duration::from_millis(500);
const STABLE_CUT_REPORT_INTERVAL: Duration = Duration::from_secs(2);
const COPY_INTERVAL: Duration = Duration::from_secs(1);
const WRITE_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// A write of the frontier may take this long before queries carry a notice.
const NOTICE_DELAY: Duration = Duration::from_secs(2);
const DISK_HANG_TIMEOUT: Duration = Duration::from_secs(5);
/// A disk that is only slow must not end a wait for visibility, so this exceeds [`DISK_HANG_TIMEOUT`].
const UNUSABLE_DISK_TIMEOUT: Duration = Duration::from_secs(30);

/// The protocol state that survives a restart.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The stable, the readable and the newest frontier, without repetitions.
    pub(super) frontiers: Vec<Arc<Frontier>>,
    pub(super) layout_versions: LayoutVersions,
    pub(super) released: VersionVector,
    /// Whether the node has been ready, and has not started to recover since.
    pub(super) is_established: bool,
    /// The clients' last writes. Only the checkpoint of a truncation has them.
    pub(super) clients: Vec<(ClientId, Cut)>,
    /// Only the checkpoint of a truncation has them, and the first one after a new layer.
    pub(super) layers: Layers,
}

impl Checkpoint {
    pub(crate) fn get_released(&self) -> &VersionVector {
        &self.released
    }

    pub(crate) fn build_seals(&self) -> Seals {
        self.frontiers.last().map(|frontier| frontier.build_seals()).unwrap_or_default()
    }

    #[cfg(test)]
    pub(crate) fn with_released(released: VersionVector) -> Self {
        Self { released, ..Self::default() }
    }
}

pub(super) struct Checkpointer {
    pub retained: RetainedFrontiers,
    /// The layouts to which the newest retained frontier refers.
    layout_versions: LayoutVersions,
    /// The frontiers that queries see.
    pub visible: Choice,
    /// The commits that every node is known to hold, also those that are down.
    pub universal_vector: VersionVector,
    /// The commits that have been readable, or may have been in an earlier boot.
    pub once_readable: VersionVector,
    pub bases: Arc<Bases>,
    /// The newest base that this boot has made durable.
    pub stored_base: BaseId,
    pub release: Release,
    /// Whether the last write has failed.
    pub is_failing: bool,
    /// The wall-clock time since which `visible` has waited for the disk, once that is overdue.
    pub freeze_time: Option<u64>,
    /// Whether a write has neither succeeded nor failed for [`DISK_HANG_TIMEOUT`].
    pub is_disk_hung: bool,
    /// The monotonic and the wall-clock time of the first write since the last successful one.
    write_start: Option<(Duration, u64)>,
    /// The frontier version and `is_established` of the last write, or `None` if one is due anyway.
    written_state: Option<(u64, bool)>,
    in_flight: Option<(Choice, BaseId, Arc<Checkpoint>)>,
    /// The last durable checkpoint, until it has been copied.
    uncopied: Option<Arc<Checkpoint>>,
    /// The earliest time of the next copy.
    copy_time: Duration,
    next_write_time: Duration,
    /// Whether the log of each lane may have files to drop.
    has_garbage: [bool; 2],
    next_truncation_time: Duration,
    /// When storage is next told the stable frontier, if that may have changed.
    report_time: Option<Duration>,
}

/// The state outside the checkpointer that a checkpoint records.
pub(super) struct CurrentState<'a> {
    pub frontier: &'a Arc<Frontier>,
    pub frontier_version: u64,
    pub is_established: bool,
    pub clients: &'a ClientTable,
}

impl Checkpointer {
    pub fn new(context: &Context, recovered: &Checkpoint, has_bulk_log: bool) -> Self {
        let mut retained = RetainedFrontiers::new(&recovered.frontiers, context.unix_microseconds);
        retained.choose_frontiers(context);
        Self {
            visible: retained.get_choice(),
            once_readable: retained.get_choice().newest.frontier.build_vector(),
            universal_vector: VersionVector::default(),
            retained,
            layout_versions: recovered.layout_versions,
            release: Release::new(recovered.released.clone()),
            bases: Arc::default(),
            stored_base: BaseId::default(),
            is_failing: false,
            freeze_time: None,
            is_disk_hung: false,
            write_start: None,
            written_state: None,
            in_flight: None,
            uncopied: None,
            copy_time: Duration::ZERO,
            next_write_time: Duration::ZERO,
            report_time: Some(context.now),
            has_garbage: [true, has_bulk_log],
            next_truncation_time: context.now + TRUNCATION_INTERVAL,
        }
    }

    /// Records that the states of nodes have changed, on which the choice of frontiers depends.
    pub fn invalidate_choice(&mut self) {
        if !self.retained.get_choice().is_settled() {
            self.written_state = None;
        }
    }

    pub fn set_bases(&mut self, bases: Arc<Bases>) {
        (self.bases, self.written_state) = (bases, None);
    }

    /// Records that the log of `lane` no longer needs to hold some commits.
    pub fn schedule_truncation(&mut self, lane: Lane) {
        self.has_garbage[lane as usize] = true;
        // That log has the second copies of unmirrored batches of both lanes.
        self.has_garbage[Lane::Bulk as usize] = true;
    }

    /// Returns whether [`Self::freeze_time`] or [`Self::is_disk_hung`] has changed.
    pub fn update_freeze_time(
        &mut self,
        context: &mut Context,
        commit_start_time: Option<Duration>,
    ) -> bool {
        let overdue = self.write_start.filter(|&(time, _)| context.is_due(time + NOTICE_DELAY));
        let freeze_time = overdue.map(|(_, unix_microseconds)| unix_microseconds);
        let start_time = overdue.filter(|_| !self.is_failing).map(|(time, _)| time);
        let is_disk_hung = (start_time.into_iter().chain(commit_start_time))
            .any(|time| context.is_due(time + DISK_HANG_TIMEOUT));
        let has_changed = (self.freeze_time, self.is_disk_hung) != (freeze_time, is_disk_hung);
        (self.freeze_time, self.is_disk_hung) = (freeze_time, is_disk_hung);
        has_changed
    }

    /// Returns whether `visible` stands still because the disk fails its writes, or has long answered none.
    pub fn is_disk_unusable(&self, context: &Context) -> bool {
        (self.is_failing && self.freeze_time.is_some())
            || self.write_start.is_some_and(|(time, _)| context.now >= time + UNUSABLE_DISK_TIMEOUT)
    }

    /// Starts the writes that are due. With `is_urgent` a request waits for the frontier.
    pub fn advance_writes(
        &mut self,
        context: &mut Context,
        current: &CurrentState,
        is_urgent: bool,
    ) {
        let state = Some((current.frontier_version, current.is_established));
        if self.in_flight.is_none()
            && self.written_state != state
            && ((is_urgent && !self.is_failing) || context.is_due(self.next_write_time))
        {
            self.written_state = state;
            self.write_frontiers(context, current);
        }
        if self.has_garbage.contains(&true) && context.is_due(self.next_truncation_time) {
            self.truncate_logs(context, current);
        }
        if let Some(checkpoint) = self.uncopied.take_if(|_| context.is_due(self.copy_time)) {
            self.copy_time = context.now + COPY_INTERVAL;
            let copy =
                Checkpoint { layers: self.bases.layers.clone(), ..Checkpoint::clone(&checkpoint) };
            context.run_job(Lane::Live, Job::StoreCheckpoint(Arc::new(copy)));
        }
        if self.report_time.take_if(|time| context.is_due(*time)).is_some() {
            let [stable, readable] = [&self.visible.stable, &self.visible.readable]
                .map(|snapshot| snapshot.frontier.build_vector());
            // A commit that some partition lacks becomes void if its logs are lost.
            let mut irrevocable = self.release.build_replicated_vector();
            irrevocable.meet(&readable);
            context.run_job(Lane::Live, Job::SetStableCut { stable, readable, irrevocable });
        }
    }

    fn write_frontiers(&mut self, context: &mut Context, current: &CurrentState) {
        self.retained.add_frontier(current.frontier.clone(), context.unix_microseconds);
        self.layout_versions = context.topology.versions;
        if !current.is_established {
            self.retained.discard_older_frontiers();
        }
        self.retained.choose_frontiers(context);
        let base = self.bases.layers.get_newest_id();
        let &mut (start_time, _) =
            self.write_start.get_or_insert((context.now, context.unix_microseconds));
        context.is_due(start_time + NOTICE_DELAY);
        self.next_write_time = context.now + context.topology.get_gossip_interval();
        let mut checkpoint = self.build_checkpoint(current);
        if base == self.stored_base {
            checkpoint.layers = Layers::default();
        }
        let checkpoint = Arc::new(checkpoint);
        self.in_flight = Some((self.retained.get_choice(), base, checkpoint.clone()));
        let entry = LogEntry::Checkpoint(checkpoint);
        context.run_job(Lane::Live, Job::WriteLog { ticket: LogTicket::Checkpoint, entry });
    }

    fn truncate_logs(&mut self, context: &mut Context, current: &CurrentState) {
        self.next_truncation_time = context.now + TRUNCATION_INTERVAL;
        let (stable, seals) =
            (&self.visible.stable.frontier, self.visible.newest.frontier.build_seals());
        let clients = current.clients.list_unexpired_tokens(context, stable, &seals);
        let checkpoint = Arc::new(Checkpoint { clients, ..self.build_checkpoint(current) });
        for lane in Lane::ALL {
            if std::mem::take(&mut self.has_garbage[lane as usize]) {
                context.run_job(lane, Job::TruncateLog { checkpoint: checkpoint.clone() });
            }
        }
    }

    fn build_checkpoint(&self, current: &CurrentState) -> Checkpoint {
        let Choice { stable, readable, newest, .. } = self.retained.get_choice();
        let mut frontiers = vec![stable.frontier, readable.frontier, newest.frontier];
        frontiers.dedup();
        let (released, is_established) =
            (self.release.get_vector().clone(), current.is_established);
        Checkpoint {
            frontiers,
            layout_versions: self.layout_versions,
            released,
            is_established,
            clients: Vec::new(),
            layers: self.bases.layers.clone(),
        }
    }

    /// Makes the written frontiers visible, or schedules another attempt.
    pub fn handle_write(&mut self, context: &Context, is_durable: bool) {
        let Some((choice, base, checkpoint)) = self.in_flight.take() else { return };
        self.is_failing = !is_durable;
        if is_durable {
            // The entries that a removed node publishes reach no member, and confirm no copy.
            let is_member = !context.peers.states.removed.contains(context.node);
            if is_member && self.layout_versions.is_compatible(context.topology.versions) {
                self.release.add_frontier(
                    context,
                    &choice.newest.frontier,
                    &choice.readable.frontier,
                );
                self.universal_vector.join(&choice.newest.frontier.build_universal_vector());
            }
            self.once_readable.join(&choice.readable.frontier.build_vector());
            self.schedule_truncation(Lane::Live);
            self.uncopied = Some(checkpoint);
            self.report_time.get_or_insert(context.now + STABLE_CUT_REPORT_INTERVAL);
            (self.visible, self.stored_base, self.write_start) = (choice, base, None);
        } else {
            self.written_state = None;
            self.next_write_time = context.now + WRITE_RETRY_INTERVAL;
        }
    }
}
