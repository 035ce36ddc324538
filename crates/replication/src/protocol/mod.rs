//! The replication protocol of one node, as a state machine without I/O, threads or clocks.
//!
//! The caller passes [`Event`]s to [`Protocol::handle_events`] with the time, and performs the
//! returned [`Action`]s in order. It calls again, also without events, at
//! [`Protocol::get_wake_time`]. The same seed and inputs give the same outputs.
//!
//! An event only records what happened. Each part then starts whatever its state calls for, so a
//! lost message needs no other handling than a deadline. A commit passes the parts in this order:
//!
//! 1. `writer`, `origins`, `mirrors` and `remote_mirror` make its copies durable and acknowledge it.
//! 2. `origin_publisher`, `push_rounds`, `pusher`, `push_routes`, `relay` and `replicas` bring it to its replicas.
//! 3. `frontier` and `gossip` publish it; `checkpoint`, `retained` and `view` make it visible.
//!    Until then, `completeness` and `rejoin_tracker` name its node in the notices if it is overdue.
//!    `deferrals` publishes it instead if its client's earlier writes were unknown.
//!    `partial_frontiers` makes it visible if unreadable commits were published before it.
//! 4. `anti_entropy` and `cut_waiters` fetch it for the replicas that it has not reached.
//!    Meanwhile `forward_buffer` and `forward_windows` keep later commits from being sent twice, and
//!    `progress` tells all nodes how far those replicas are.
//! 5. `release` lets the log drop it. If the log is lost before that, `sealing` ends its origin.
//!    `remote_backfill` copies it to another region if no replica there can take it.
//! 6. `scrub` replaces a replica whose files are damaged.
//! 7. `retirement` and `bases` remove its origin from messages, once that is closed.
//!
//! Timestamps come from `cluster_clock`, which `clocks` keeps equal among the nodes.
//!
//! `layout_change` moves replicas when nodes are added, removed or suspended, and `log_import` and
//! `replica_import` recover the commits of a node that returns after its removal. `confirmation` finds
//! the frontiers at which hidden data may be destroyed.

mod anti_entropy;
mod bases;
mod bulk_window;
mod chains;
mod checkpoint;
mod clients;
mod clocks;
mod cluster_clock;
mod completeness;
mod confirmation;
mod context;
mod cut_waiters;
mod deferrals;
mod disk_check;
mod dispatch;
mod event;
mod followers;
mod forward_buffer;
mod forward_windows;
mod frontier;
mod gossip;
mod held_ranges;
mod lag_reports;
mod lane;
mod layout_change;
mod log_import;
mod message;
mod mirror_refill;
mod mirrors;
mod node_set;
mod origin_publisher;
mod origins;
#[cfg(test)]
mod overload_tests;
mod partial_frontiers;
mod peers;
mod progress;
mod proxies;
mod push_rounds;
mod push_routes;
mod pusher;
mod rate_limiter;
mod recovery;
mod rejoin_tracker;
mod relay;
mod release;
mod remote_backfill;
mod remote_mirror;
mod replica_import;
mod replicas;
mod retained;
mod retirement;
mod scrub;
mod sealing;
mod sources;
mod takeovers;
mod topology;
mod view;
mod visibility;
mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rumordb_types::{CommitId, HybridTimestamp, OriginId};

use self::anti_entropy::AntiEntropy;
pub use self::bases::{Bases, CompactCut};
use self::bulk_window::BulkWindow;
use self::chains::Chains;
pub use self::checkpoint::Checkpoint;
use self::checkpoint::{Checkpointer, CurrentState};
pub use self::clients::{Access, ClientTable, RemoteWriters, WriterLease};
use self::clients::{Clients, EVERY_CLIENT};
pub use self::clocks::{ClockReading, StoredClock};
use self::completeness::Completeness;
use self::confirmation::Confirmations;
use self::context::Context;
use self::cut_waiters::CutWaiters;
use self::deferrals::Deferrals;
use self::disk_check::{DiskCheck, UnverifiedDisk};
pub use self::event::{
    Action, ApplyTicket, Event, JobResult, LogTicket, Request, RequestId, Response, Time,
};
use self::gossip::Gossiper;
use self::held_ranges::HeldRanges;
use self::lag_reports::LagReports;
pub use self::lane::Lane;
use self::layout_change::{Handovers, LayoutChange, Suspender};
pub use self::log_import::LogRange;
use self::log_import::{LogExporter, LogOffers};
use self::message::Gossip;
pub use self::message::{Message, PullRequest};
use self::origin_publisher::OriginPublisher;
use self::partial_frontiers::PartialFrontiers;
use self::progress::ProgressReporter;
use self::push_routes::Router;
pub use self::recovery::RecoveredState;
use self::recovery::{Progress, Recovery};
use self::rejoin_tracker::RejoinTracker;
use self::relay::Relay;
use self::remote_backfill::RemoteBackfill;
use self::replica_import::ReplicaExporter;
use self::replicas::Replicas;
use self::retirement::Retirement;
use self::scrub::Scrubber;
pub use self::scrub::{ScrubRequest, ScrubResult};
use self::sealing::Sealer;
use self::takeovers::Takeovers;
pub use self::topology::{SetId, Topology};
pub use self::view::View;
use self::visibility::Visibility;
use self::writer::{Writer, acknowledge_batch};
use crate::ReplicationOptions;
use crate::batch::Batch;

/// The state machine of one boot of one node.
pub struct Protocol {
    context: Context,
    writers: [Writer; 2],
    bulk_window: BulkWindow,
    last_timestamp: HybridTimestamp,
    /// The weight of other nodes' batches that waits for the log of each lane.
    mirror_queue_weights: [u64; 2],
    holders: BTreeMap<OriginId, OriginPublisher>,
    /// When the next regular round of pushes of each lane starts.
    push_round_times: [Duration; 2],
    takeovers: Takeovers,
    /// The ids of the fences whose commits this node mirrors.
    admitted_fences: BTreeSet<u64>,
    chains: Chains,
    deferrals: Deferrals,
    router: Router,
    relay: Relay,
    replicas: Replicas,
    anti_entropy: AntiEntropy,
    cut_waiters: CutWaiters,
    gossiper: Gossiper,
    /// The frontier version that the replicas were last compared with, or 0 after they changed.
    compared_version: u64,
    checkpointer: Checkpointer,
    partial_frontiers: PartialFrontiers,
    progress_reporter: ProgressReporter,
    recovery: Recovery,
    disk_check: DiskCheck,
    remote_backfill: RemoteBackfill,
    log_exporter: LogExporter,
    log_offers: LogOffers,
    replica_exporter: ReplicaExporter,
    retirement: Retirement,
    rejoin_tracker: RejoinTracker,
    completeness: Completeness,
    lag_reports: LagReports,
    sealer: Sealer,
    scrubber: Scrubber,
    layout_change: LayoutChange,
    handovers: Handovers,
    suspender: Suspender,
    clients: Clients,
    visibility: Visibility,
    confirmations: Confirmations,
    view: Arc<View>,
    is_view_stale: bool,
}

impl Protocol {
    /// Boots a node from `recovered`. Each boot needs a new `seed`, from which its origins derive.
    pub fn new(
        recovered: RecoveredState,
        topology: Arc<Topology>,
        options: &ReplicationOptions,
        seed: u64,
        time: Time,
    ) -> Self {
        let frontier = recovered.checkpoint.frontiers.last().cloned().unwrap_or_default();
        let own_entries = frontier.iter().map(|(origin, entry)| (origin, entry.timestamp));
        let own_logs = recovered.origins.iter().map(|(&origin, held)| (origin, held.timestamp));
        let own_timestamps =
            own_entries.chain(own_logs).filter(|(origin, _)| origin.get_node() == recovered.node);
        let last_timestamp =
            own_timestamps.map(|(_, timestamp)| timestamp).max().unwrap_or_default();
        let clocks = (time, recovered.clock.clone(), last_timestamp);
        let mut context = Context::new(recovered.node, topology, options, seed, clocks);
        let scrubber = Scrubber::new(&mut context, options.scrub_interval);
        let writers = Lane::ALL.map(|lane| Writer::new(&mut context, lane));
        let recovery = Recovery::new(&context, &recovered, &frontier, last_timestamp);

        let checkpointer =
            Checkpointer::new(&context, &recovered.checkpoint, recovered.has_bulk_log);
        let rejoin_tracker =
            RejoinTracker::new(&mut context, !recovered.checkpoint.frontiers.is_empty());
        let replicas = Replicas::new(&context, &recovered.replicas);
        let mut mirrored_clients = recovered.mirrored_clients;
        for (&origin, held) in &recovered.origins {
            let sequence = held.find_contiguous_end(frontier.get_sequence(origin));
            mirrored_clients.confirm_prefix(CommitId { origin, sequence }, Duration::ZERO);
        }
        let mut gossiper = Gossiper::new(&context, frontier);
        gossiper.adopt_topology(&context, recovered.checkpoint.layout_versions);
        let build_holder = |(origin, held): (OriginId, _)| {
            let mut holder = OriginPublisher::new(&context, origin, held, false);
            let entry = gossiper.get_frontier().get_entry(origin);
            holder.can_raise_seal = origin.get_node() == context.node
                && entry.is_none_or(|entry| !entry.is_sealed || entry.seal_revision > 0);
            (origin, holder)
        };
        let mut protocol = Self {
            writers,
            bulk_window: BulkWindow::default(),
            last_timestamp,
            mirror_queue_weights: [0; 2],
            holders: recovered.origins.into_iter().map(build_holder).collect(),
            push_round_times: Default::default(),
            takeovers: Takeovers::default(),
            admitted_fences: BTreeSet::new(),
            chains: Chains::default(),
            deferrals: Deferrals::default(),
            router: Router::default(),
            relay: Relay::default(),
            anti_entropy: AntiEntropy::new(&context, &replicas),
            layout_change: LayoutChange::new(&context.topology),
            handovers: Handovers::new(&context, &replicas, recovered.replicas),
            suspender: Suspender::new(options.suspension_timeout),
            replicas,
            cut_waiters: CutWaiters::default(),
            gossiper,
            compared_version: 0,
            view: Arc::new(View::new(&context, &checkpointer, &Gossip::default(), false)),
            is_view_stale: true,
            checkpointer,
            partial_frontiers: recovered.partial_frontiers,
            progress_reporter: ProgressReporter::default(),
            recovery,
            disk_check: DiskCheck::new(&context, last_timestamp, &recovered.checkpoint),
            remote_backfill: RemoteBackfill::default(),
            log_exporter: LogExporter::default(),
            log_offers: LogOffers::default(),
            replica_exporter: ReplicaExporter::default(),
            retirement: Retirement::new(recovered.layers),
            rejoin_tracker,
            completeness: Completeness::default(),
            lag_reports: LagReports::default(),
            sealer: Sealer::default(),
            scrubber,
            clients: Clients::new(recovered.clients, mirrored_clients),
            visibility: Visibility::default(),
            confirmations: Confirmations::default(),
            context,
        };
        protocol.release_held_commits();
        protocol.context.wake_time = Some(time.monotonic);
        protocol
    }

    /// Returns the last view that was published.
    pub fn get_view(&self) -> &Arc<View> {
        &self.view
    }

    /// Returns the time of the cluster clock at the last call of [`Self::handle_events`], once it has started.
    pub fn get_cluster_time(&self) -> Option<u64> {
        self.context.clocks.is_started().then(|| self.context.get_cluster_time())
    }

    /// Returns the last writes of the clients at this node.
    pub fn get_client_table(&self) -> &Arc<ClientTable> {
        &self.clients.table
    }

    /// Returns the summary of the clients that write at other nodes.
    pub fn get_remote_writers(&self) -> &Arc<RemoteWriters> {
        self.clients.get_remote_writers()
    }

    /// Returns the monotonic time at which [`Self::handle_events`] has work without an event.
    pub fn get_wake_time(&self) -> Option<Duration> {
        self.context.wake_time
    }

    /// Handles `events` and the deadlines up to `time`, and returns what the caller must do.
    pub fn handle_events(
        &mut self,
        time: Time,
        events: impl IntoIterator<Item = Event>,
    ) -> Vec<Action> {
        self.context.set_time(time);
        events.into_iter().for_each(|event| self.handle_event(event));
        loop {
            let frontier_version = self.gossiper.get_frontier_version();
            self.context.wake_time = None;
            self.advance_writes();
            self.advance_replicas();
            self.advance_frontier();
            self.advance_confirmations();
            let is_settled = self.context.local_messages.is_empty()
                && frontier_version == self.gossiper.get_frontier_version();
            if is_settled {
                self.restrict_removed_node();
                self.retirement.compact_messages(&mut self.context.actions);
                return push_rounds::merge_pushes(std::mem::take(&mut self.context.actions));
            }
            while let Some(message) = self.context.local_messages.pop_front() {
                self.handle_message(self.context.node, message);
            }
        }
    }

    /// Acknowledges complete batches, starts new ones, and pushes and publishes the held origins.
    fn advance_writes(&mut self) {
        for lane in Lane::ALL {
            self.writers[lane as usize]
                .advance_remote_mirror(&mut self.context, &self.checkpointer.release);
            while let Some((batch, requests)) =
                self.writers[lane as usize].take_complete_batch(&mut self.context)
            {
                self.clients.table.add_batch(&batch, self.context.now);
                acknowledge_batch(&mut self.context, &batch, requests);
                self.hold_batch(&batch);
                if lane == Lane::Bulk {
                    self.bulk_window.add_batch(&batch);
                }
                let stable = &self.view.get_stable_cut().vector;
                self.partial_frontiers.add_batch(&batch, |commits| stable.covers(commits));
            }
        }
        Lane::ALL.into_iter().for_each(|lane| self.advance_transfers(lane));
        self.advance_chains();
        self.advance_deferrals();
        let mut stall_starts = Vec::new();
        for (&origin, holder) in &mut self.holders {
            if let Some(entry) = holder.build_entry(&mut self.context, self.gossiper.get_frontier())
            {
                self.gossiper.publish_entry(origin, &entry);
            }
            stall_starts
                .extend(holder.detect_stall(&mut self.context, self.gossiper.get_frontier()));
        }
        stall_starts.extend(self.recovery.detect_stall(
            &mut self.context,
            self.gossiper.get_frontier(),
            self.disk_check.has_unanswered_nodes(),
        ));
        stall_starts.extend(self.partial_frontiers.stall_start);
        self.gossiper.set_stall_start(&mut self.context, stall_starts.into_iter().min());
        self.gossiper.advance_reports(&mut self.context);
        let has_bulk_window =
            self.bulk_window.advance_window(&mut self.context, &self.checkpointer.release);
        for lane in Lane::ALL {
            self.writers[lane as usize].replace_abandoned_origins(&mut self.context, &self.view);
            if self.writers[lane as usize].can_start_batch()
                && self.context.clocks.is_started()
                && (lane == Lane::Live || has_bulk_window)
                && self.compute_unpushed_weight(lane) < lane.get_window_size()
            {
                self.writers[lane as usize].start_batches(
                    &mut self.context,
                    &self.view,
                    &mut self.last_timestamp,
                );
            }
        }
    }

    /// Takes responsibility for `batch`, which is acknowledged or mirrored here.
    fn hold_batch(&mut self, batch: &Batch) {
        let (context, origin) = (&self.context, batch.origin);
        let is_own = origin.get_node() == context.node;
        let holder = (self.holders.entry(origin)).or_insert_with(|| {
            OriginPublisher::new(context, origin, HeldRanges::default(), is_own)
        });
        holder.held.add_batch(batch, self.gossiper.get_frontier());
        if let Some(pusher) = holder.pusher.as_mut().filter(|_| is_own) {
            pusher.add_unpushed_weight(batch.get_weight());
        }
        // A mirror's copy may arrive after its release.
        if batch.from < self.checkpointer.release.get_vector().get_sequence(origin) {
            self.release_held_commits();
        }
    }

    fn compute_unpushed_weight(&self, lane: Lane) -> u64 {
        let pool = self.writers[lane as usize].get_origins();
        let holders = self.holders.iter().filter(|(origin, _)| pool.contains_origin(**origin));
        let pushers = holders.filter_map(|(_, holder)| holder.pusher.as_ref());
        pushers.map(|pusher| pusher.get_unpushed_weight()).sum()
    }

    /// Forgets the released commits, and the closed or replaced origins of which nothing remains.
    fn release_held_commits(&mut self) {
        let mut finished_origins = Vec::new();
        for (&origin, holder) in &mut self.holders {
            if holder.release_prefix(
                &self.context,
                self.checkpointer.release.get_vector().get_sequence(origin),
            ) {
                self.checkpointer.schedule_truncation(Lane::of_origin(origin));
            }
            finished_origins.extend(holder.held.get_start().is_none().then_some(origin));
        }
        finished_origins
            .retain(|&origin| !self.writers.iter().any(|writer| writer.is_writing_origin(origin)));
        finished_origins.iter().for_each(|origin| _ = self.holders.remove(origin));
    }

    /// Forwards pushes, compares the replicas with the frontier, and fetches what they lack.
    fn advance_replicas(&mut self) {
        let Self { context, replicas, gossiper, .. } = self;
        self.router.advance_routes(context);
        self.relay.advance_forwards(context);
        if self.compared_version != gossiper.get_frontier_version() {
            self.cut_waiters.invalidate_waiters();
            context.origin_count = gossiper.get_frontier().count_origins();
            let held = replicas.get_held_vector(gossiper.get_frontier());
            gossiper.confirm_held_commits(context.node, &held);
            gossiper.forget_departed_nodes(context);
            self.compared_version = gossiper.get_frontier_version();
            let read = replicas.build_read_vector(context, gossiper.get_frontier());
            self.recovery.check_disk(context, gossiper.get_frontier(), &read);
            self.lag_reports.add_frontier(context, gossiper.get_frontier());
            replicas.expect_vector(&gossiper.get_frontier().build_vector());
            replicas.apply_seals(&gossiper.get_frontier().build_seals());
        }
        replicas.advance_buffer(context);
        let urgent_vectors =
            self.cut_waiters.advance_waiters(context, replicas, gossiper.get_frontier());
        self.anti_entropy.advance_pulls(context, replicas, urgent_vectors);
        self.scrubber.advance_scrub(context, replicas, gossiper.get_frontier());
    }

    /// Spreads and persists the frontier, and publishes the view.
    fn advance_frontier(&mut self) {
        self.advance_retirement();
        self.advance_seals();
        self.advance_recovery();
        self.disk_check.advance_check(&mut self.context);
        self.advance_mirror_refill();
        self.advance_remote_backfill();
        self.advance_layout();
        self.log_exporter.advance_export(&mut self.context, &self.holders);
        self.advance_replica_export();
        self.advance_partial_frontiers();
        self.advance_progress_reports();
        if self.checkpointer.release.advance_delays(&mut self.context) {
            self.release_held_commits();
        }
        let Self { context, gossiper, checkpointer, .. } = self;
        if self.recovery.knows_clients(context.now).is_some() {
            let forgotten = self.recovery.get_forgotten_commits();
            self.clients.answer_requests(context, &checkpointer.bases, forgotten);
        }
        self.lag_reports.advance_reports(context);
        self.is_view_stale |= self.rejoin_tracker.detect_own_pause(context);
        for node in self.completeness.record_reports(context, &gossiper.get_state().reports) {
            self.rejoin_tracker.add_node(context, node);
        }
        self.rejoin_tracker.advance_returns(
            context,
            &checkpointer.visible.readable.frontier,
            self.view.get_seals(),
        );
        if std::mem::take(&mut context.peers.is_changed) {
            checkpointer.invalidate_choice();
            self.is_view_stale = true;
        }
        let commit_start_time = self.writers[Lane::Live as usize].get_write_start_time();
        self.is_view_stale |= checkpointer.update_freeze_time(context, commit_start_time);
        let lacks_remote_mirror =
            self.writers.iter_mut().any(|writer| writer.get_remote_mirror().is_suspended())
                || remote_mirror::is_only_mirror_unreachable(context);
        self.is_view_stale |= lacks_remote_mirror != self.view.lacks_remote_mirror;
        self.cut_waiters.is_disk_hung = checkpointer.is_disk_hung;
        if std::mem::take(&mut self.is_view_stale) {
            context.record_timestamp(gossiper.get_frontier().build_cut().timestamp);
            let mut view =
                View::new(context, checkpointer, gossiper.get_state(), self.recovery.is_ready());
            let own_holders = self.holders.iter().filter(|(id, _)| id.get_node() == context.node);
            let own_ends = own_holders.map(|(&id, holder)| (id, holder.held.get_end()));
            let exported = &self.log_exporter.exported;
            let mut own_commits =
                own_ends.filter(|end| exported.get_sequence(end.0) < end.1).collect();
            // The void commits of a removed node count until the replicas list them as conflicts.
            if !context.peers.states.removed.contains(context.node) {
                view.get_seals().remove_void_commits(&mut own_commits);
            }
            view.purge_blockers = self.confirmations.list_blocking_nodes(context.now);
            view.report_forgotten_commits(self.recovery.get_forgotten_commits());
            view.unverified_disk =
                self.disk_check.describe_disk(context, self.recovery.is_new_cluster);
            view.lacks_remote_mirror = lacks_remote_mirror;
            view.unreplicated_commit_count =
                checkpointer.release.count_unreplicated_commits(&own_commits);
            if !self.recovery.is_new_cluster {
                view.regressed_nodes.unite(&self.completeness.collect_unreported_nodes(context));
            }
            let late_nodes = view.collect_incomplete_nodes(context.unix_microseconds);
            let estimate_time = |node| view.is_ready().then(|| view.find_completeness_time(node));
            let is_new_cluster = self.recovery.is_new_cluster;
            view.completeness_times = self.completeness.advance_times(
                context,
                &late_nodes,
                is_new_cluster,
                estimate_time,
            );
            self.disk_check.pull_void_commits(context, &self.replicas, &mut self.anti_entropy);
            view.has_peer_commits = self.recovery.is_ready()
                && (self.view.has_peer_commits
                    || self.disk_check.check_peer_commits(
                        context,
                        checkpointer,
                        &self.replicas.get_held_vector(gossiper.get_frontier()),
                        self.recovery.has_lost_disk,
                    ));
            own_commits.join(self.recovery.get_forgotten_commits());
            let has_stable_boots = self.recovery.is_ready()
                && !self.recovery.may_have_lost_writes()
                && own_commits.iter().all(|(origin, sequence)| {
                    context.is_open_origin(origin)
                        || view.get_stable_cut().vector.get_sequence(origin) >= sequence
                });
            context.update_mirrors(&view, has_stable_boots);
            self.view = Arc::new(view);
            context.actions.push(Action::PublishView(self.view.clone()));
        }
        let may_have_lost_writes = self.recovery.may_have_lost_writes();
        for (id, answer) in self.clients.advance_requests(context, &self.view, may_have_lost_writes)
        {
            self.deferrals.finish_lookup(context, id, &answer);
        }
        let seals = self.view.get_seals();
        let log_ends = self.holders.iter().map(|(&origin, holder)| (origin, holder.held.get_end()));
        let known_commits = (self.replicas.list_vectors().flat_map(|(_, vector)| vector.iter()))
            .chain(log_ends.filter(|&(_, sequence)| sequence > 0))
            .chain(self.recovery.get_forgotten_commits().iter());
        self.sealer.advance_searches(context, seals, known_commits, gossiper.get_frontier());
        // Like an unreachable node, one that cannot write adds a notice and delays nobody.
        let is_exempt = checkpointer.is_disk_unusable(context)
            || !(self.view.is_in_query_layout() || context.topology.is_resuming(context.node));
        let readable = (!is_exempt).then_some(&*checkpointer.visible.readable.frontier);
        self.visibility.answer_requests(context, (&self.view, readable), &self.replicas);
        self.visibility.advance_waiters(context, gossiper.get_state());
        let current = CurrentState {
            frontier: gossiper.get_frontier(),
            frontier_version: gossiper.get_frontier_version(),
            is_established: self.recovery.is_established(),
            clients: &self.clients.table,
        };
        checkpointer.advance_writes(context, &current, self.visibility.has_requests());
        gossiper.advance_gossip(context);
        context.advance_clocks();
        context.probe_suspected_nodes();
    }

    fn advance_retirement(&mut self) {
        let Self { context, retirement, gossiper, checkpointer, .. } = self;
        retirement.retire_idle_origins(context, gossiper.get_frontier());
        if retirement.advance_adoption(context, checkpointer.stored_base) {
            gossiper.restart_rounds();
        }
        if !Arc::ptr_eq(&checkpointer.bases, &retirement.bases) {
            checkpointer.set_bases(retirement.bases.clone());
            self.is_view_stale = true;
        }
    }

    fn advance_seals(&mut self) {
        let Self { context, sealer, gossiper, .. } = self;
        for (origin, seal) in sealer.advance_rounds(context, gossiper.get_frontier()) {
            gossiper.publish_entry(origin, &seal);
        }
    }

    fn advance_recovery(&mut self) {
        let Self { context, recovery, .. } = self;
        let progress = Progress {
            frontier: self.gossiper.get_frontier(),
            visible: &self.checkpointer.visible,
            held: &self.replicas.get_held_vector(self.gossiper.get_frontier()),
        };
        recovery.advance_phase(context, &progress);
        if let Some(cut) = recovery.take_forgotten_cut(&progress) {
            self.clients.table.add_token(EVERY_CLIENT, &cut, context.now);
        }
        if recovery.is_recovering() != context.peers.states.recovering.contains(context.node) {
            self.gossiper.set_recovering(context, recovery.is_recovering());
        }
        if recovery.take_recovery_start() {
            self.rejoin_tracker.record_own_outage(context);
        }
        if recovery.is_ready() != self.view.is_recovered() {
            self.rejoin_tracker.expedite_requests();
            self.is_view_stale = true;
        }
    }
}
