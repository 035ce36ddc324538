//! Fetches the values that the repair of a damaged replica needs, from one peer after another.

use std::time::Duration;

use rumordb_network::TrafficClass;
use rumordb_storage::{RepairStep, ValueReply, ValueRequest};
use rumordb_types::{NodeId, PartitionId};

use super::RESEND_INTERVAL;
use crate::protocol::context::Context;
use crate::protocol::{Lane, Message};
use crate::worker::Job;

pub(super) struct Repair {
    partition: PartitionId,
    request: Option<ValueRequest>,

    request_id: u64,
    /// The peers that have not answered `request`.
    peers: Vec<NodeId>,
    send_time: Duration,
    is_job_running: bool,
}

impl Repair {
    pub fn new(context: &mut Context, partition: PartitionId) -> Self {
        context.run_job(Lane::Bulk, Job::StartRepair(partition));
        let (request, request_id, peers, send_time) = Default::default();
        Self { partition, request, request_id, peers, send_time, is_job_running: true }
    }

    /// Handles the result of a job, which is None if that has failed.
    pub fn handle_step(&mut self, context: &mut Context, step: Option<RepairStep>) {
        self.is_job_running = false;
        match step {
            Some(RepairStep::NeedsValues(request)) => {
                self.peers = context.topology.list_sources(context.node, self.partition);
                (self.request, self.request_id) = (Some(request), context.generate_id());
            }
            Some(RepairStep::ReplyRejected) => {}
            Some(RepairStep::Finished) | None => self.request = None,
        }
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        (sender, id): (NodeId, u64),
        reply: Option<ValueReply>,
    ) {
        if self.is_job_running || id != self.request_id || self.peers.last() != Some(&sender) {
            return;
        }
        self.peers.pop();
        (self.send_time, self.is_job_running) = (Duration::ZERO, reply.is_some());
        if let Some(reply) = reply {
            context.run_job(Lane::Bulk, Job::ContinueRepair(reply));
        }
    }

    /// Sends the request when that is due. Returns false once the repair has ended or failed.
    pub fn advance_repair(&mut self, context: &mut Context) -> bool {
        if self.is_job_running {
            return true;
        }
        self.peers.retain(|&node| !context.peers.is_down(node));
        let Some(request) = &self.request else {
            context.run_job(Lane::Bulk, Job::EndRepair);
            return false;
        };
        let Some(&peer) = self.peers.last() else {
            self.is_job_running = true;
            context.run_job(Lane::Bulk, Job::SkipRequestedSegment);
            return true;
        };
        if context.is_due(self.send_time) {
            self.send_time = context.start_timer(RESEND_INTERVAL);
            let message =
                Message::ValueRequest { id: self.request_id, request: Box::new(request.clone()) };
            context.send_message(peer, TrafficClass::Reconciliation, message);
        }
        true
    }
}
