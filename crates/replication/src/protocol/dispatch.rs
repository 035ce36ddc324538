//! Routes each event to the part of the state machine that records it.

use std::collections::BTreeSet;
use std::sync::Arc;

use rumordb_network::TrafficClass;
use rumordb_types::{CommitId, NodeId, OriginId, PartitionId, SqlResult, VersionVector};

use super::context::INTERNAL_REQUEST;
use super::event::ApplyReason;
use super::log_import::TRANSFER_WEIGHT;
use super::message::PushReply;
use super::sealing::Inventory;
use super::{
    Access, ApplyTicket, Event, JobResult, Lane, LogRange, LogTicket, Message, Protocol,
    PullRequest, Request, RequestId, Response,
};
use crate::MirrorPlacement;
use crate::batch::Batch;
use crate::log::LogEntry;
use crate::worker::Job;

/// On a slow link, a reply of this many bytes can take longer than the timeout of an urgent pull.
const MIN_NOTICED_REPLY_SIZE: usize = 16 << 10;

impl Protocol {
    pub(super) fn handle_event(&mut self, event: Event) {
        match event {
            Event::Request(id, request) => self.handle_request(id, request),
            Event::Message(sender, message) => {
                let message = self.retirement.handle_message(&mut self.context, sender, message);
                message.into_iter().for_each(|message| self.handle_message(sender, message));
            }
            Event::MembershipChanged(down_nodes) => self.handle_membership(&down_nodes),
            Event::ExitedNodesChanged(nodes) => self.clients.set_exited_nodes(nodes),
            Event::JobFinished(lane, result) => self.handle_job_result(lane, result),
            Event::SendFailed(node, id) => self.expire_transfer(node, id),
            Event::PullProgress(id) => self.anti_entropy.extend_pull(&self.context, id),
            Event::PushProgress(id) => {
                let pushers = self.holders.values_mut().filter_map(|holder| holder.pusher.as_mut());
                pushers.for_each(|pusher| pusher.extend_push(&self.context, id));
            }
            Event::ReadFailed => self.scrubber.record_read_failure(),
            Event::FenceAdmissionChanged(id, true) => _ = self.admitted_fences.insert(id),
            Event::FenceAdmissionChanged(id, false) => _ = self.admitted_fences.remove(&id),
        }
    }

    fn handle_request(&mut self, id: RequestId, request: Request) {
        let context = &mut self.context;
        match request {
            Request::Commit(commit) => match context.topology.check_serving(context.node) {
                Ok(()) => {
                    commit
                        .client
                        .inspect(|&client| self.clients.announce_writer(context, client, None));
                    self.writers[commit.lane as usize].queue_commit(context, id, commit)
                }
                Err(error) => context.send_response(id, Err(error)),
            },
            Request::ChangeLayout(request) => self.handle_layout_request(id, request),
            Request::ConfirmFrontier(request) => {
                self.confirmations.start_attempt(context, id, request)
            }
            Request::SetTransactionBound(commits) => {
                self.confirmations.transaction_bound = Some(commits);
                context.send_response(id, Ok(Response::Finished));
            }
            Request::SetFetchedDdl(commits) => {
                self.visibility.fetched_ddl = Some(commits);
                context.send_response(id, Ok(Response::Finished));
            }
            Request::SetPublicationDelay(delay) => {
                context.publication_delay = delay;
                context.send_response(id, Ok(Response::Finished));
            }
            Request::WaitForCut { partition, vector, timeout } => {
                self.cut_waiters.add_waiter(context, id, (partition, &vector), timeout, None);
            }
            Request::TrustEmptyDisk => {
                self.recovery.trust_empty_disk();
                context.send_response(id, Ok(Response::Finished));
            }
            Request::TruncateLogs => {
                Lane::ALL.into_iter().for_each(|lane| self.checkpointer.schedule_truncation(lane));
                context.send_response(id, Ok(Response::Finished));
            }
            Request::DiscardVoidCommits(seals) => {
                for (origin, end) in seals.iter() {
                    self.holders.entry(origin).and_modify(|holder| holder.held.remove_suffix(end));
                }
                self.release_held_commits();
                self.context.send_response(id, Ok(Response::Finished));
            }
            Request::ListLogRanges => {
                let ranges = self.holders.iter().flat_map(|(&origin, holder)| {
                    holder.held.list_ranges().into_iter().map(move |(from, to)| (origin, from, to))
                });
                context.send_response(id, Ok(Response::LogRanges(ranges.collect())));
            }
            Request::ListDeferredCommits => {
                let commits = self.holders.iter().filter_map(|(&origin, holder)| {
                    let published = self.gossiper.get_frontier().get_sequence(origin);
                    holder.held.describe_deferred_commits(origin, published)
                });
                context.send_response(id, Ok(Response::DeferredCommits(commits.collect())));
            }
            Request::CatchUpToCut { partition, vector, timeout, decision_timeout } => {
                self.cut_waiters.add_waiter(
                    context,
                    id,
                    (partition, &vector),
                    timeout,
                    Some(decision_timeout),
                );
            }
            Request::AnnounceWriter(client) => {
                self.writers[Lane::Live as usize].get_remote_mirror().anticipate_commit(context);
                self.clients.announce_writer(context, client, Some(id))
            }
            Request::AnticipateCommit(client) => {
                client.inspect(|&client| self.clients.announce_writer(context, client, None));
                self.writers[Lane::Live as usize].get_mirrors().search_early(context);
                self.writers[Lane::Live as usize].get_remote_mirror().anticipate_commit(context);
                context.send_response(id, Ok(Response::Finished));
            }
            Request::FetchClientToken(client) => {
                self.clients.start_lookup(context, &self.view, id, client, Access::Read);
            }
            Request::FetchPrecedingWrites(client) => {
                self.clients.start_lookup(context, &self.view, id, client, Access::Commit);
            }
            Request::WaitUntilVisible { mut vector, timeout } => {
                self.view.get_seals().remove_void_commits(&mut vector);
                for (origin, sequence) in vector.iter() {
                    let is_unpublished =
                        !self.gossiper.get_frontier().covers_commit(CommitId { origin, sequence });
                    let holder = self.holders.get_mut(&origin).filter(|_| is_unpublished);
                    holder.into_iter().for_each(|holder| holder.expedite_publication(sequence));
                }
                self.visibility.add_waiter(context, id, vector, timeout);
            }
        }
    }

    fn handle_membership(&mut self, down_nodes: &BTreeSet<NodeId>) {
        let context = &mut self.context;
        let returned_nodes = context.peers.update_membership(down_nodes);
        for &node in &returned_nodes {
            self.rejoin_tracker.add_node(context, node);
            context.start_clock_exchange(node);
        }
        down_nodes.iter().for_each(|&node| self.relay.windows.forget_forwards(node));
        self.clients.update_membership(context, &returned_nodes);
        if !returned_nodes.is_empty() {
            self.anti_entropy.reset_backoffs();
            self.scrubber.reset_backoff();
            let pushers = self.holders.values_mut().filter_map(|holder| holder.pusher.as_mut());
            pushers.for_each(|pusher| pusher.reset_backoffs());
        }
        self.gossiper.restart_rounds();
        self.update_suspension_candidates();
    }

    /// Ends the wait for the push, forward or pull `id`, which has not reached `node`.
    fn expire_transfer(&mut self, node: NodeId, id: u64) {
        self.relay.record_loss(node, id);
        self.anti_entropy.expire_pull(id);
        let pushers = self.holders.values_mut().filter_map(|holder| holder.pusher.as_mut());
        pushers.for_each(|pusher| pusher.expire_push(id));
    }

    pub(super) fn handle_message(&mut self, sender: NodeId, message: Message) {
        (self.handle_import_message(sender, message))
            .and_then(|message| self.handle_replica_import_message(sender, message))
            .and_then(|message| self.handle_layout_message(sender, message))
            .and_then(|message| self.handle_proxied_message(sender, message))
            .and_then(|message| self.handle_seal_message(sender, message))
            .and_then(|message| self.handle_log_message(sender, message))
            .and_then(|message| self.handle_delta_message(sender, message))
            .and_then(|message| self.handle_frontier_message(sender, message))
            .inspect(
                |_| tracing::debug!(%sender, "ignoring a message for a replica of another node"),
            );
    }

    /// Handles a message about inventories, or returns it after noting the commit that it asks for.
    fn handle_seal_message(&mut self, sender: NodeId, message: Message) -> Option<Message> {
        match message {
            Message::InventoryRequest { id, origin } => {
                let (inventory, gossip) =
                    (self.build_inventory(origin), self.gossiper.get_state().clone());
                let reply = Message::InventoryReply { id, origin, inventory, gossip };
                self.context.send_control_message(sender, reply);
                return None;
            }
            Message::InventoryReply { id, origin, inventory, gossip } => {
                self.gossiper.merge_state(&mut self.context, sender, &gossip);
                self.layout_change.record_inventory(sender, id, &inventory);
                self.sealer.handle_reply(sender, id, origin, inventory);
                return None;
            }
            Message::FrontierRequest(commit) => self.check_for_lost_log(commit),
            Message::Demand { origin, after, is_repair: true, .. } => {
                self.check_for_lost_log(CommitId { origin, sequence: after.saturating_add(1) })
            }
            _ => {}
        }
        Some(message)
    }

    fn build_inventory(&self, origin: OriginId) -> Inventory {
        let holder = self.holders.get(&origin);
        let outgoing = self.handovers.list_replicas();
        let vectors = (self.replicas.list_vectors())
            .chain(outgoing.map(|(partition, vector)| (partition.id, vector)));
        let mut log_ranges = holder.map(|holder| holder.held.list_ranges()).unwrap_or_default();
        log_ranges.extend(self.log_offers.list_ranges(origin, self.context.now));
        Inventory {
            log_ranges,
            replica_sequences: vectors.map(|(id, held)| (id, held.get_sequence(origin))).collect(),
            replicated_sequence: self.checkpointer.release.get_releasable_sequence(origin),
        }
    }

    /// Starts an inventory round if `commit` is of a closed origin of this node, and its log does not lead there.
    fn check_for_lost_log(&mut self, commit: CommitId) {
        let origin = commit.origin;
        let owner = self.context.topology.find_origin_owner(origin);
        let is_abandoned =
            self.writers[Lane::of_origin(origin) as usize].has_abandoned_commit(commit);
        if owner != self.context.node || (self.context.is_open_origin(origin) && !is_abandoned) {
            return;
        }
        let replicated = self.checkpointer.release.get_releasable_sequence(origin);
        let holder = self.holders.get(&origin);
        let end = holder.map_or(replicated, |holder| holder.held.find_contiguous_end(replicated));
        if commit.sequence > end && !self.view.get_seals().is_void(commit) {
            self.sealer.start_round(&mut self.context, commit);
        }
    }

    /// Handles a message about mirrors, or returns it.
    fn handle_log_message(&mut self, sender: NodeId, message: Message) -> Option<Message> {
        if matches!(
            message,
            Message::Mirror { .. }
                | Message::FencedMirror { .. }
                | Message::RemoteMirror { .. }
                | Message::BatchReply(_)
                | Message::Probe
        ) && self.has_left_layout()
        {
            return None;
        }
        let context = &mut self.context;
        match message {
            Message::Mirror { batch, confirmed_sequence } => {
                self.store_copy(batch, confirmed_sequence, MirrorPlacement::Near);
            }
            Message::FencedMirror { batch, confirmed_sequence, fence_id } => {
                let end = CommitId { origin: batch.origin, sequence: batch.get_end() };
                if !self.admitted_fences.contains(&fence_id) {
                    context.send_control_message(sender, Message::MirrorRefusal(end));
                } else if self.store_copy(batch, confirmed_sequence, MirrorPlacement::Near) {
                    self.context.send_control_message(sender, Message::MirrorAdmission(end));
                }
            }
            Message::MirrorAdmission(end) => {
                self.writers[Lane::of_origin(end.origin) as usize].record_admission(end);
            }
            Message::MirrorRefusal(end) => {
                self.writers[Lane::of_origin(end.origin) as usize].abandon_commit(context, end);
            }
            Message::RemoteMirror { batch, confirmed_sequence } => {
                self.store_copy(batch, confirmed_sequence, MirrorPlacement::Remote);
            }
            Message::RemoteMirrorReply { end, confirmed_sequence } => {
                let writer = &mut self.writers[Lane::of_origin(end.origin) as usize];
                writer.get_remote_mirror().handle_reply(end, confirmed_sequence);
                let confirmed_end = CommitId { sequence: confirmed_sequence, ..end };
                self.checkpointer.release.add_remote_commits(confirmed_end);
            }
            Message::MirrorReply(end) => {
                let writer = &mut self.writers[Lane::of_origin(end.origin) as usize];
                writer.get_mirrors().handle_reply(context, sender, end);
            }
            Message::BatchRequest(range) => {
                let (requester, weight_limit) = (Some(sender), TRANSFER_WEIGHT);
                context.run_job(Lane::Bulk, Job::ReadBatches { requester, range, weight_limit });
            }
            Message::BatchReply(batches) => {
                let last = batches.last()?;
                let end = CommitId { origin: last.origin, sequence: last.get_end() };
                self.disk_check.mirror_refill.handle_reply(context, end);
                batches.into_iter().for_each(|batch| self.mirror_batch(batch));
            }
            Message::Probe => {
                let job =
                    Job::WriteLog { ticket: LogTicket::Probe(sender), entry: LogEntry::Probe };
                context.run_job(Lane::Live, job);
            }
            Message::ProbeReply => {
                context.peers.confirm_node(sender);
                for writer in &mut self.writers {
                    writer.get_mirrors().handle_probe_reply(context, sender);
                    writer.get_remote_mirror().handle_probe_reply(context, sender);
                }
            }
            Message::OriginRequests(ranges) => {
                let answer_request =
                    |range: LogRange| (range.origin, self.answer_origin_request(sender, range));
                let replies = ranges.into_iter().map(answer_request).collect();
                self.context.send_control_message(sender, Message::OriginReplies(replies));
            }
            Message::OriginReplies(replies) => {
                for (origin, is_pushing) in replies {
                    self.holders
                        .entry(origin)
                        .and_modify(|holder| holder.handle_origin_reply(context, is_pushing));
                }
            }
            other => return Some(other),
        }
        None
    }

    /// Returns whether this node pushes `range`, of which `mirror` has a copy.
    fn answer_origin_request(&mut self, mirror: NodeId, range: LogRange) -> bool {
        let LogRange { origin, from, to } = range;
        self.check_for_lost_log(CommitId { origin, sequence: to });
        let released = self.checkpointer.release.get_vector();
        let (from, holder) = (from.max(released.get_sequence(origin)), self.holders.get(&origin));
        let end = holder.map_or(from, |holder| holder.held.find_contiguous_end(from));
        let is_pushing = origin.get_node() == self.context.node
            && (end >= to || self.context.is_open_origin(origin))
            && holder.is_none_or(|holder| holder.unreadable_sequence <= from)
            && !self.writers[Lane::of_origin(origin) as usize]
                .needs_takeover(LogRange { origin, from, to }, self.checkpointer.is_disk_hung);
        if !is_pushing {
            self.takeovers.add_mirror((origin, mirror), from..to, released);
        }
        is_pushing
    }

    /// Stores a batch that this node has fetched or imported, as its mirror.
    pub(super) fn mirror_batch(&mut self, batch: Arc<Batch>) {
        self.store_copy(batch, 0, MirrorPlacement::Near);
    }

    /// Writes another node's batch, unless the log is too far behind. Returns whether the write has started.
    fn store_copy(
        &mut self,
        batch: Arc<Batch>,
        confirmed_sequence: u64,
        placement: MirrorPlacement,
    ) -> bool {
        let lane = Lane::of_origin(batch.origin);
        let queued_weight = &mut self.mirror_queue_weights[lane as usize];
        let is_accepted = *queued_weight < lane.get_queue_size(self.context.buffer_size)
            && batch.get_end() > batch.from;
        if is_accepted {
            *queued_weight = queued_weight.saturating_add(batch.get_weight());
            let (ticket, entry) = (
                LogTicket::Mirrored(batch.clone(), confirmed_sequence, placement),
                LogEntry::Batch(batch),
            );
            self.context.run_job(lane, Job::WriteLog { ticket, entry });
        }
        is_accepted
    }

    /// Holds the durable copy of `batch`, and tells its node how far the origin now has a copy of that kind.
    fn confirm_batch(
        &mut self,
        batch: &Batch,
        confirmed_sequence: u64,
        placement: MirrorPlacement,
    ) {
        self.hold_batch(batch);
        let origin = batch.origin;
        let released = match placement {
            MirrorPlacement::Near => self.checkpointer.release.get_vector().get_sequence(origin),
            MirrorPlacement::Remote => self.checkpointer.release.get_releasable_sequence(origin),
        };
        let (start, holder) = (confirmed_sequence.max(released), self.holders.get(&origin));
        let sequence = holder.map_or(start, |holder| holder.held.find_contiguous_end(start));
        self.clients.mirrored.add_batch(batch);
        self.clients.mirrored.confirm_prefix(CommitId { origin, sequence }, self.context.now);
        let reply = match placement {
            MirrorPlacement::Near => Message::MirrorReply(CommitId { origin, sequence }),
            MirrorPlacement::Remote => {
                let end = CommitId { origin, sequence: batch.get_end() };
                Message::RemoteMirrorReply { end, confirmed_sequence: sequence }
            }
        };
        self.context.send_message(origin.get_node(), TrafficClass::Commit, reply);
    }

    /// Handles a message about deltas, or returns it.
    pub(super) fn handle_delta_message(
        &mut self,
        sender: NodeId,
        message: Message,
    ) -> Option<Message> {
        let Self { context, replicas, .. } = self;
        let is_local = |set| context.topology.is_member(set, context.node);
        match message {
            Message::Pushes(pushes) => {
                let pushes = pushes.into_iter().filter(|push| is_local(push.set));
                pushes.for_each(|push| self.relay.queue_push(sender, push));
            }
            Message::RoutedPushes(pushes) => self.router.queue_pushes(context.now, sender, pushes),
            Message::PushReplies(replies) => {
                let replies = self.router.take_replies(context, sender, replies);
                for PushReply { id, set, origin, sequences } in replies {
                    if let Some(pusher) =
                        self.holders.get_mut(&origin).and_then(|holder| holder.pusher.as_mut())
                    {
                        pusher.handle_reply(context, set, id, &sequences);
                    }
                }
            }
            Message::SourceRequest { partition, origins } => {
                let ranges = self.list_supplied_ranges(partition, &origins);
                self.context
                    .send_control_message(sender, Message::SourceReply { partition, ranges });
            }
            Message::SourceReply { partition, ranges } => {
                self.cut_waiters.handle_source_reply(context, (partition, sender), ranges)
            }
            Message::Forward { id, set, lane, ranges } if is_local(set) => {
                replicas.handle_forward(context, sender, id, (set, lane), ranges);
            }
            Message::TransferRequest { id, age } => {
                if context.now < context.boot_time.saturating_add(age) {
                    context.send_control_message(sender, Message::TransferLost { id });
                }
            }
            Message::TransferLost { id } => self.expire_transfer(sender, id),
            Message::ForwardReply { id, sequences, declined_origins } => {
                self.relay.windows.handle_reply(context.now, sender, id, &declined_origins);
                self.relay.handle_reply(sender, id, sequences)
            }
            Message::Demand { set, origin, after, is_repair }
                if context.topology.is_member(set, sender) =>
            {
                self.holders
                    .entry(origin)
                    .and_modify(|holder| holder.add_demand(context, set, sender, after, is_repair));
                if is_repair
                    && let Some(mirror) = self.takeovers.choose_mirror(context, origin, after)
                {
                    let message =
                        Message::ForwardedDemand { requester: sender, set, origin, after };
                    context.send_control_message(mirror, message);
                }
            }
            Message::ForwardedDemand { requester, set, origin, after }
                if context.topology.is_member(set, requester) =>
            {
                self.holders
                    .entry(origin)
                    .and_modify(|holder| holder.add_demand(context, set, requester, after, true));
            }
            Message::DemandReply { set, origin, lane, payload } if is_local(set) => {
                if lane == Lane::Bulk {
                    context.charge_transfer(sender, context.now, payload.get_size());
                }
                replicas.queue_deltas(
                    context,
                    (
                        set,
                        lane.choose_apply_lane(
                            Lane::of_origin(origin) == Lane::Bulk,
                            payload.get_size(),
                        ),
                    ),
                    vec![payload],
                    ApplyReason::Demand { set },
                );
            }
            Message::Scrub(request) => self.scrubber.handle_request(context, sender, request),
            Message::ScrubReply { id, result } => self.scrubber.handle_reply(sender, id, result),
            Message::ValueRequest { id, request } => {
                self.scrubber.handle_value_request(context, (sender, id), request)
            }
            Message::ValueReply { id, reply } => {
                self.scrubber.handle_values(context, (sender, id), reply)
            }
            Message::PullNotice { id } => self.anti_entropy.extend_pull(context, id),
            Message::Pull(request) => {
                context.run_job(request.lane, Job::ReadDeltas { requester: sender, request });
            }
            Message::PullReply { id, partition, lane, payload, is_pulling, .. }
                if replicas.get_replica(partition).is_some() =>
            {
                let has_bulk_commits = !self.anti_entropy.is_live_pull(partition, id);
                let size = payload.as_ref().map(|payload| payload.get_size());
                self.anti_entropy.handle_reply(context, partition, id, size, is_pulling);
                if let Some(payload) = payload {
                    let set = context.find_set(partition);
                    let lane = lane.choose_apply_lane(has_bulk_commits, payload.get_size());
                    replicas.queue_deltas(
                        context,
                        (set, lane),
                        vec![payload],
                        ApplyReason::Pull { partition, id },
                    );
                }
            }
            other => return Some(other),
        }
        None
    }

    /// Handles a message about frontiers and clients, or returns it.
    fn handle_frontier_message(&mut self, sender: NodeId, message: Message) -> Option<Message> {
        let Self { context, gossiper, .. } = self;
        match message {
            Message::Gossip(gossip) => gossiper.merge_state(context, sender, &gossip),
            Message::ClockRequest(reading) => context.answer_clock_request(sender, reading),
            Message::ClockReply(reading) => _ = context.record_clock_reading(sender, reading),
            Message::PartialFrontier { frontier, undeferred, gossip } => {
                gossiper.merge_state(context, sender, &gossip);
                self.partial_frontiers.add_frontier(sender, frontier, undeferred);
            }
            Message::GossipRequest { clock } => {
                if context.record_clock_reading(sender, clock) {
                    context.start_clock_exchange(sender);
                }
                gossiper.send_state(context, sender)
            }
            Message::FrontierRequest(commit) => gossiper.add_request(sender, commit),
            Message::NodeProgress(progress) => self.handle_node_progress(sender, &progress),
            Message::RegionProgress(progress) => self.handle_region_progress(sender, progress),
            Message::ChainRequest => self.answer_chain_request(sender),
            Message::ChainReply { pushed, gossip } => {
                self.handle_chain_reply(sender, pushed, &gossip)
            }
            Message::DeferralRequest { id, ends } => {
                self.answer_deferral_request(sender, id, &ends)
            }
            Message::DeferralReply { id, held, gossip } => {
                self.handle_deferral_reply(sender, id, held, &gossip)
            }
            Message::LastCommitsRequest => self.send_last_commits(sender),
            Message::LastCommitsReply { mut commits, log_ends } => {
                // The sender's frontier may have commits that their own node has lost.
                commits.join(&gossiper.get_frontier().build_vector());
                self.rejoin_tracker.handle_reply(context, sender, commits, &log_ends)
            }
            Message::Ping => context.send_control_message(sender, Message::PingReply),
            Message::PingReply => {
                self.lag_reports.handle_ping_reply(sender);
                self.writers[Lane::Live as usize]
                    .get_remote_mirror()
                    .handle_ping_reply(context, sender);
                self.writers
                    .iter_mut()
                    .for_each(|writer| writer.get_mirrors().handle_ping_reply(context, sender));
            }
            Message::Handshake { is_reaction } => {
                self.answer_handshake(sender);
                if !is_reaction {
                    self.disk_check.handle_greeting(&mut self.context, sender);
                }
            }
            Message::HandshakeReply { gossip, is_established, mirrored, held, void_commits } => {
                gossiper.merge_state(context, sender, &gossip);
                self.recovery.handle_reply(context, sender, is_established, &mirrored);
                // A later layout state can have further members. The greeting is repeated after its adoption.
                if !gossip.layout.is_later_than(&context.topology) {
                    self.disk_check.handle_reply(
                        context,
                        sender,
                        is_established,
                        held,
                        void_commits,
                    );
                }
            }
            Message::VisibilityRequest { id, vector, gossip } => {
                if let Some(gossip) = gossip {
                    gossiper.merge_state(context, sender, &gossip);
                }
                self.visibility.add_request(context, sender, id, vector);
            }
            Message::VisibilityReply { id } => self.visibility.handle_reply(sender, id),
            Message::Confirmation(message) => self.handle_confirmation(sender, message),
            Message::RoutedClientMessages(messages) => {
                self.clients.handle_routed_messages(context, &self.view, sender, messages)
            }
            Message::Client(message) => {
                self.clients.handle_message(context, &self.view, sender, message)
            }
            other => return Some(other),
        }
        None
    }

    /// Does not answer before this node knows which commits an earlier disk has made.
    fn send_last_commits(&mut self, receiver: NodeId) {
        if self.recovery.knows_clients(self.context.now) == Some(true) {
            let (frontier, node) = (self.gossiper.get_frontier(), self.context.node);
            let own_entries = frontier.iter().filter(|(origin, _)| origin.get_node() == node);
            let published = own_entries.map(|(origin, entry)| (origin, entry.sequence));
            // A mirror may have the only copy of a commit whose node has lost its disk.
            let log_ends = self.holders.iter().map(|(&id, holder)| (id, holder.held.get_end()));
            let reply = Message::LastCommitsReply {
                commits: published.chain(self.list_last_held_commits()).collect(),
                log_ends: log_ends.collect(),
            };
            self.gossiper.send_state(&mut self.context, receiver);
            self.context.send_control_message(receiver, reply);
        }
    }

    /// Iterates over the last commit of each origin in the log that may have been acknowledged.
    fn list_last_held_commits(&self) -> impl Iterator<Item = (OriginId, u64)> {
        let (frontier, node) = (self.gossiper.get_frontier(), self.context.node);
        self.holders
            .iter()
            .map(move |(&id, holder)| (id, holder.find_last_sequence(node, frontier)))
    }

    fn answer_handshake(&mut self, sender: NodeId) {
        self.retirement.send_layers(&mut self.context, sender);
        self.context.start_clock_exchange(sender);
        let mut mirrored = VersionVector::default();
        for (&origin, holder) in
            self.holders.iter_mut().filter(|(origin, _)| origin.get_node() == sender)
        {
            holder.expedite_request();
            let published = self.gossiper.get_frontier().get_sequence(origin);
            mirrored.advance_origin(origin, holder.held.find_contiguous_end(published));
        }
        let (gossip, is_established) =
            (self.gossiper.get_state().clone(), self.recovery.is_established());
        let held = self.list_last_held_commits().collect();
        let seals = gossip.frontier.build_seals();
        let select_void_commits = |(partition, vector): (_, &VersionVector)| {
            let void = vector
                .iter()
                .filter(|&(origin, sequence)| seals.is_void(CommitId { origin, sequence }));
            Some((partition, void.collect()))
                .filter(|(_, void): &(_, VersionVector)| !void.is_empty())
        };
        let void_commits = self.replicas.list_vectors().filter_map(select_void_commits).collect();
        let reply =
            Message::HandshakeReply { gossip, is_established, mirrored, held, void_commits };
        self.context.send_control_message(sender, reply);
    }

    fn handle_job_result(&mut self, lane: Lane, result: JobResult) {
        let context = &mut self.context;
        match result {
            JobResult::LogWritten { tickets, result } => {
                tickets.into_iter().for_each(|ticket| self.handle_log_write(lane, ticket, &result));
            }
            JobResult::DeltasBuilt(built) => {
                for (origin, results) in built {
                    self.holders
                        .entry(origin)
                        .and_modify(|holder| holder.handle_built_deltas(context, results));
                }
            }
            JobResult::BatchesRead { requester: Some(node), batches, .. } => context.send_message(
                node,
                TrafficClass::Reconciliation,
                Message::BatchReply(batches),
            ),
            JobResult::BatchesRead { requester: None, range, batches } => {
                match context.peers.states.removed.contains(context.node) {
                    true => self.log_exporter.send_batches(context, range, batches),
                    false => self.remote_backfill.send_batches(context, range, batches),
                }
            }
            JobResult::DeltasRead { requester, request, payload } => {
                let PullRequest { id, partition, bytes_per_second, .. } = request;
                let is_pulling = self.anti_entropy.is_pulling_remotely(context, partition);
                let size = payload.as_ref().map_or(0, |payload| payload.get_size());
                // A paced reply reports its own progress.
                if size >= MIN_NOTICED_REPLY_SIZE
                    && bytes_per_second.is_none()
                    && context.topology.get_distance(context.node, requester) == 2
                {
                    context.send_control_message(requester, Message::PullNotice { id });
                }
                let reply = Message::PullReply {
                    id,
                    partition,
                    lane,
                    payload,
                    is_pulling,
                    bytes_per_second,
                };
                context.send_message(requester, lane.get_pull_class(), reply);
            }
            JobResult::DeltasApplied { ticket, vectors, has_failed } => {
                if has_failed {
                    self.cut_waiters.enforce_timeouts();
                }
                self.handle_applied_deltas(lane, &ticket, vectors)
            }
            JobResult::ReplicaScrubbed { requester, id, result } => {
                self.scrubber.send_reply(context, requester, id, result)
            }
            JobResult::RepairAdvanced(step) => self.scrubber.handle_repair_step(context, step),
            JobResult::ValuesRead { requester, id, reply } => {
                self.scrubber.send_values(context, (requester, id), reply)
            }
            JobResult::ReplicaQuarantined { partition, result } => {
                self.scrubber.finish_repair(result.is_ok());
                if result.is_ok() {
                    self.replicas.reset_replica(partition);
                    self.recovery.start_recovery(self.gossiper.get_frontier());
                    self.compared_version = 0;
                }
            }
            JobResult::LayoutStored { topology, result } => {
                self.handle_stored_layout(topology, result)
            }
            JobResult::DiskMeasured { spare_replica_count } => {
                self.handle_disk_measurement(spare_replica_count)
            }
            JobResult::ClockStored => context.clocks.is_storing = false,
            JobResult::VoidDiscardFound => self.scrubber.record_read_failure(),
            JobResult::VoidDdlFound(commit) => {
                self.sealer.postpone_void_ddl_search(&mut self.context);
                self.handle_request(INTERNAL_REQUEST, Request::Commit(commit))
            }
        }
    }

    fn handle_log_write(&mut self, lane: Lane, ticket: LogTicket, result: &SqlResult<()>) {
        let context = &mut self.context;
        match ticket {
            LogTicket::Own(batch) => {
                self.writers[lane as usize].handle_write(context, &batch, result)
            }
            LogTicket::Mirrored(batch, confirmed_sequence, placement) => {
                let queued_weight = &mut self.mirror_queue_weights[lane as usize];
                *queued_weight = queued_weight.saturating_sub(batch.get_weight());
                if result.is_ok() {
                    self.confirm_batch(&batch, confirmed_sequence, placement);
                }
            }
            LogTicket::Probe(node) if result.is_ok() => {
                context.send_message(node, TrafficClass::Commit, Message::ProbeReply);
            }
            LogTicket::Probe(_) => {}
            LogTicket::Checkpoint => {
                self.checkpointer.handle_write(context, result.is_ok());
                self.is_view_stale = true;
                self.release_held_commits();
            }
        }
    }

    fn handle_applied_deltas(
        &mut self,
        lane: Lane,
        ticket: &ApplyTicket,
        vectors: Vec<(PartitionId, VersionVector)>,
    ) {
        let Self { context, replicas, anti_entropy, .. } = self;
        let mut has_advanced = false;
        for (partition, vector) in &vectors {
            if replicas.get_replica(*partition).is_some_and(|replica| replica.vector != *vector) {
                anti_entropy.record_activity(context, *partition);
                has_advanced = true;
            }
        }
        replicas.handle_applied_deltas(context, lane, ticket, vectors);
        self.compared_version = 0;
        match ticket.reason {
            ApplyReason::Pull { partition, id } => {
                anti_entropy.handle_applied_reply(replicas, partition, id)
            }
            ApplyReason::Demand { set } if lane == Lane::Bulk && has_advanced => {
                anti_entropy.continue_repair(context, set)
            }
            // Only a backlog of live commits travels on the bulk lane.
            ApplyReason::Forward { set, ref ends, .. }
                if has_advanced && ends.iter().any(|end| Lane::of_origin(end.0) < lane) =>
            {
                anti_entropy.yield_to_backlog(context, set)
            }
            ApplyReason::Demand { .. }
            | ApplyReason::Forward { .. }
            | ApplyReason::Buffer { .. } => {}
        }
    }
}
