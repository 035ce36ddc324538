//! Imports the commit log of a removed node that has returned: a dead one, or a drained one on an earlier disk.
//!
//! That node may have acknowledged commits that no member has. It *offers* the unreleased ranges of
//! its log to one member, the *importer*, and sends the batches that the importer lacks. The importer
//! stores them as a mirror does, and then pushes and publishes them (`holder`).
//!
//! The commits keep their ids, so each applies exactly once, however often either node restarts. An
//! origin is not sealed while its next commit is offered. If it was sealed before, their
//! publication raises the seal. The released commits come from `replica_import`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rumordb_network::TrafficClass;
use rumordb_types::{NodeId, OriginId, VersionVector};
use serde::{Deserialize, Serialize};

use super::context::Context;
use super::origin_publisher::OriginPublisher;
use super::{Lane, Message, Protocol};
use crate::batch::Batch;
use crate::worker::Job;

const OFFER_INTERVAL: Duration = Duration::from_millis(500);
/// The interval of the offers while batches are in flight, whose arrival the replies confirm.
const TRANSFER_OFFER_INTERVAL: Duration = Duration::from_millis(50);
/// An importer that has stored no further batch for this long is replaced.
const IMPORTER_TIMEOUT: Duration = Duration::from_secs(10);
/// An offer that was not repeated for this long no longer prevents a seal.
const OFFER_EXPIRY: Duration = Duration::from_secs(30);
/// The weight of the batches in one message. The importer's own commits wait while it writes them.
pub(super) const TRANSFER_WEIGHT: u64 = 1 << 20;

/// The commits of `origin` in `(from, to]`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogRange {
    pub(crate) origin: OriginId,
    pub(crate) from: u64,
    pub(crate) to: u64,
}

/// What an importer has of an offered range.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ImportProgress {
    /// The end of the offered range that the importer lacks. It may be empty.
    missing: LogRange,
    /// Whether the replicas of all partitions have the range.
    is_replicated: bool,
}

/// The last offer of each removed node to this one, with its expiry time.
#[derive(Default)]
pub(super) struct LogOffers(BTreeMap<NodeId, (Vec<LogRange>, Duration)>);

/// The removed node's side of the import.
#[derive(Default)]
pub(super) struct LogExporter {
    /// The commits that an importer has reported as replicated.
    pub exported: VersionVector,
    /// The ends of the ranges that the log has failed to supply. They are no longer offered.
    unreadable: VersionVector,
    /// The number of importers that have timed out, which selects the current one.
    timeout_count: usize,
    importer: Option<(NodeId, Duration)>,
    /// The range whose first batches are being read or sent.
    transfer: Option<LogRange>,
    offer_time: Duration,
    /// When this node last started to send batches.
    pub transfer_time: Option<Duration>,
    /// Whether the replicas of the members have all commits of the log.
    pub is_complete: bool,
}

impl LogOffers {
    /// Iterates over the ranges `(from, to]` of `origin` that are on offer at `now`.
    pub fn list_ranges(&self, origin: OriginId, now: Duration) -> impl Iterator<Item = (u64, u64)> {
        let offers = self.0.values().filter(move |(_, expiry_time)| now < *expiry_time);
        let ranges = offers.flat_map(|(ranges, _)| ranges);
        ranges.filter(move |range| range.origin == origin).map(|range| (range.from, range.to))
    }
}

impl LogExporter {
    /// Sends the next offer if this node is removed.
    pub fn advance_export(
        &mut self,
        context: &mut Context,
        holders: &BTreeMap<OriginId, OriginPublisher>,
    ) {
        if !context.peers.states.removed.contains(context.node) || !context.is_due(self.offer_time)
        {
            return;
        }
        let interval = self.transfer.map_or(OFFER_INTERVAL, |_| TRANSFER_OFFER_INTERVAL);
        self.offer_time = context.start_timer(interval);
        let mut ranges = Vec::new();
        for (&origin, holder) in holders {
            let start =
                self.exported.get_sequence(origin).max(self.unreadable.get_sequence(origin));
            let held = holder.held.list_ranges().into_iter().filter(|&(_, to)| to > start);
            ranges.extend(held.map(|(from, to)| LogRange { origin, from, to }));
        }
        self.transfer_time.get_or_insert(context.now);
        self.is_complete = ranges.is_empty() && self.unreadable.is_empty();
        if !ranges.is_empty()
            && let Some(importer) = self.choose_importer(context)
        {
            context.send_control_message(importer, Message::LogOffer(ranges));
        }
    }

    /// Prefers the serving member with the lowest id, which also seals the origins of removed nodes.
    fn choose_importer(&mut self, context: &Context) -> Option<NodeId> {
        let has_failed = |&mut (node, deadline): &mut (NodeId, Duration)| {
            context.peers.is_down(node) || deadline <= context.now
        };
        self.timeout_count += usize::from(self.importer.take_if(has_failed).is_some());
        if self.importer.is_none() {
            let members = context.topology.query_layout.nodes.iter().map(|node| node.id);
            let members: Vec<_> = members.filter(|&node| !context.peers.is_down(node)).collect();
            let node = members[self.timeout_count.checked_rem(members.len())?];
            // The timeout grows, so that a slow link can carry the largest commit.
            let deadline = context.now + IMPORTER_TIMEOUT * (1 + self.timeout_count as u32);
            (self.importer, self.transfer) = (Some((node, deadline)), None);
        }
        self.importer.map(|(node, _)| node)
    }

    /// Records the `progress` of `sender`, and starts to read the first commits that it lacks.
    fn handle_reply(&mut self, context: &mut Context, sender: NodeId, progress: &[ImportProgress]) {
        let Some((_, deadline)) = self.importer.as_mut().filter(|(node, _)| *node == sender) else {
            return;
        };
        for ImportProgress { missing, .. } in progress.iter().filter(|range| range.is_replicated) {
            self.exported.advance_origin(missing.origin, missing.to);
        }
        let next = progress.iter().map(|range| range.missing).find(|range| range.from < range.to);
        if next.is_some() && next == self.transfer {
            return;
        }
        *deadline = context.now + IMPORTER_TIMEOUT * (1 + self.timeout_count as u32);
        self.transfer = next;
        if let Some(range) = next {
            self.transfer_time = Some(context.now);
            context.run_job(
                Lane::Bulk,
                Job::ReadBatches { requester: None, range, weight_limit: TRANSFER_WEIGHT },
            );
        }
    }

    /// Sends the first `batches` of `range`. There are none if the log could not be read.
    pub fn send_batches(
        &mut self,
        context: &mut Context,
        range: LogRange,
        batches: Vec<Arc<Batch>>,
    ) {
        if batches.is_empty() {
            self.unreadable.advance_origin(range.origin, range.to);
        } else if let Some((importer, _)) = self.importer {
            let message = Message::OfferedBatches(batches);
            context.send_message(importer, TrafficClass::Reconciliation, message);
        }
    }
}

impl Protocol {
    /// Handles a message about the log of a removed node, or returns it.
    pub(super) fn handle_import_message(
        &mut self,
        sender: NodeId,
        message: Message,
    ) -> Option<Message> {
        let can_import = || self.context.topology.state.is_removed(sender) && self.view.is_ready();
        match message {
            Message::LogOffer(ref ranges) if can_import() => {
                self.answer_offer(sender, ranges);
                // The sender also gets the current layout, from which it chooses its importer.
                return Some(message);
            }
            Message::OfferedBatches(batches) if can_import() => {
                batches.into_iter().for_each(|batch| self.mirror_batch(batch));
            }
            Message::LogOfferReply(progress) => {
                self.log_exporter.handle_reply(&mut self.context, sender, &progress);
            }
            other => return Some(other),
        }
        None
    }

    fn answer_offer(&mut self, sender: NodeId, ranges: &[LogRange]) {
        let progress: Vec<_> = ranges.iter().map(|&range| self.measure_import(range)).collect();
        for range in ranges {
            self.holders.entry(range.origin).and_modify(|holder| holder.can_raise_seal = true);
        }
        let offer = (ranges.to_vec(), self.context.now + OFFER_EXPIRY);
        let previous = self.log_offers.0.insert(sender, offer);
        if previous.is_none_or(|(_, expiry_time)| expiry_time <= self.context.now) {
            let node = self.context.topology.get_node_name(sender);
            tracing::info!(node, "importing the commit log of a removed node");
            // The inventories so far lack the offered ranges.
            ranges.iter().for_each(|range| self.sealer.cancel_round(range.origin));
        }
        self.context.send_control_message(sender, Message::LogOfferReply(progress));
    }

    fn measure_import(&self, range @ LogRange { origin, from, to }: LogRange) -> ImportProgress {
        let replicated = self.checkpointer.release.get_replicated_sequence(origin);
        let (holder, start) = (self.holders.get(&origin), from.max(replicated));
        let held_end = match self.context.is_open_origin(origin) {
            true => to,
            false => holder.map_or(start, |holder| holder.held.find_contiguous_end(start)),
        };
        ImportProgress {
            missing: LogRange { from: held_end.min(to), ..range },
            is_replicated: replicated >= to,
        }
    }
}
