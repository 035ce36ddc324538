//! Makes the copies in another region that were missing at the acknowledgement of a commit.
//!
//! The replicas are those copies, unless a partition has two in this region and its third is down. A commit then
//! counts as replicated, and would still be lost with the region. So this node sends such commits from its log to
//! that of a node in another region. They are the commits of a suspension of the remote mirror, and all commits
//! of a node that has none.

use std::sync::Arc;
use std::time::Duration;

use rumordb_network::TrafficClass;
use rumordb_types::{CommitId, NodeId, OriginId};

use super::context::Context;
use super::log_import::TRANSFER_WEIGHT;
use super::release::has_set_in_own_region;
use super::remote_mirror::choose_preferred_node;
use super::{Lane, LogRange, Message, Protocol};
use crate::batch::Batch;
use crate::worker::Job;

const SEARCH_INTERVAL: Duration = Duration::from_millis(250);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct RemoteBackfill {
    transfer: Option<Transfer>,
    /// The origin of the last transfer. The origins take turns.
    last_origin: Option<OriginId>,
    search_time: Duration,
}

struct Transfer {
    receiver: NodeId,
    /// The last commit that is being read or sent.
    end: CommitId,
    deadline: Duration,
}

impl RemoteBackfill {
    /// Sends `batches`, with which `range` starts in the log.
    pub fn send_batches(
        &mut self,
        context: &mut Context,
        range: LogRange,
        batches: Vec<Arc<Batch>>,
    ) {
        let Some(transfer) = self.transfer.as_mut().filter(|sent| sent.end.origin == range.origin)
        else {
            return;
        };
        for batch in batches {
            transfer.end.sequence = batch.get_end();
            context.charge_transfer(transfer.receiver, context.now, batch.get_weight() as usize);
            let message = Message::RemoteMirror { batch, confirmed_sequence: range.from };
            context.send_message(transfer.receiver, TrafficClass::Reconciliation, message);
        }
    }
}

impl Protocol {
    /// Starts the next transfer once the previous one is confirmed or overdue.
    pub(super) fn advance_remote_backfill(&mut self) {
        let Self { context, remote_backfill: backfill, .. } = self;
        let release = &self.checkpointer.release;
        if let Some(&Transfer { receiver, end, deadline }) = backfill.transfer.as_ref() {
            if release.get_remote_sequence(end.origin) < end.sequence {
                if !context.peers.is_down(receiver) && !context.is_due(deadline) {
                    return;
                }
                context.suspect_node(receiver);
            }
            backfill.transfer = None;
        }
        let states = &context.peers.states;
        if states.down.is_empty()
            || states.removed.contains(context.node)
            || !context.is_due(backfill.search_time)
        {
            return;
        }
        let own_holders = self.holders.iter().filter(|(id, _)| id.get_node() == context.node);
        let ranges = own_holders.filter_map(|(&origin, holder)| {
            let from = release.get_remote_sequence(origin);
            let to =
                holder.held.find_contiguous_end(from).min(release.get_replicated_sequence(origin));
            (from < to && holder.unreadable_sequence <= from).then_some(LogRange {
                origin,
                from,
                to,
            })
        });
        let range = ranges.min_by_key(|range| Some(range.origin) <= backfill.last_origin);
        let Some((range, receiver)) = range
            .filter(|_| has_set_in_own_region(context, |&node| !context.peers.is_down(node)))
            .and_then(|range| Some((range, choose_preferred_node(context)?)))
        else {
            backfill.search_time = context.start_timer(SEARCH_INTERVAL);
            return;
        };
        if context.is_due(context.get_transfer_time(receiver)) {
            let end = CommitId { origin: range.origin, sequence: range.to };
            let deadline = context.start_timer(TRANSFER_TIMEOUT);
            backfill.transfer = Some(Transfer { receiver, end, deadline });
            backfill.last_origin = Some(range.origin);
            let job = Job::ReadBatches { requester: None, range, weight_limit: TRANSFER_WEIGHT };
            context.run_job(Lane::Bulk, job);
        }
    }
}
