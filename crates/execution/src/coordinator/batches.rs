//! The coordinator's side of [`crate::relay`].

use std::cmp::Reverse;
use std::collections::HashMap;

use futures::FutureExt;
use itertools::Itertools;
use rumordb_network::TrafficClass;
use rumordb_types::{NodeId, SqlResult};

use super::{Coordinator, Duration, Event, find_single_scan};
use crate::exchange::ExchangeKind;
use crate::protocol::{AWAIT_SERVICE, BATCH_SERVICE, decode_message, encode_message};
use crate::relay::{BatchReply, BatchRequest, list_groups, report_slow_node, send_release};
use crate::scheduler::{AttemptId, Dispatch, OutputLocation, TaskId};
use crate::task::request_task_reply;

/// If more bytes of rows for one task travel in its request, a second hop costs more than a call.
const MAX_BATCHED_INPUT_SIZE: u64 = 16 << 10;
/// The number of relays that one query may report as slow.
const MAX_REPORTED_RELAY_COUNT: usize = 2;

impl Coordinator {
    /// Starts the first attempts in batches: one for each group of nodes if their stage is wide, else
    /// one for each node.
    pub(super) fn start_attempts(&mut self, dispatches: Vec<Dispatch>) -> SqlResult<()> {
        let (batched, direct): (Vec<_>, Vec<_>) =
            dispatches.into_iter().partition(|dispatch| self.is_batched(dispatch));
        direct.iter().try_for_each(|dispatch| self.start_attempt(dispatch))?;
        let uses_relays = self.stages.iter().map(|stage| stage.uses_relays).collect_vec();
        let needs_groups = batched.iter().any(|dispatch| uses_relays[dispatch.task.stage]);
        let mut groups = match needs_groups {
            true => list_groups(&self.read_plan.layout, self.executor.get_node_id()),
            false => Vec::new(),
        };
        groups.sort_by_cached_key(|group| Reverse(self.executor.compute_distance(group[0])));
        let group_indices: HashMap<_, _> = (groups.iter().enumerate())
            .flat_map(|(index, group)| group.iter().map(move |&node| (node, index)))
            .collect();
        let get_key = |&Dispatch { task, node, .. }: &Dispatch| {
            let group_index = group_indices.get(&node).filter(|_| uses_relays[task.stage]);
            (task.stage, group_index.ok_or(node))
        };
        let ranks: HashMap<_, _> = groups.iter().flatten().zip(0..).collect();
        let slow_nodes = self.executor.slow_nodes.list_nodes();
        let batched = batched
            .iter()
            .sorted_by_key(|dispatch| {
                let slow_rank = slow_nodes.iter().position(|&node| node == dispatch.node);
                (get_key(dispatch), slow_rank, ranks.get(&dispatch.node))
            })
            .collect_vec();
        batched.chunk_by(|left, right| get_key(left) == get_key(right)).try_for_each(|batch| {
            match batch {
                [dispatch] => self.start_attempt(dispatch),
                _ => self.start_batch(batch[0].node, batch),
            }
        })
    }

    fn is_batched(&self, dispatch: &Dispatch) -> bool {
        let measure_inline_share = |(task, attempt): &(TaskId, AttemptId)| {
            let share = match self.stages[task.stage].kind {
                ExchangeKind::Broadcast => return None,
                ExchangeKind::Gather => 0,
                ExchangeKind::Hash => dispatch.task.index,
            };
            let output = self.attempts[attempt].output.as_ref()?;
            output.byte_counts.get(share).filter(|_| output.location == OutputLocation::Inline)
        };
        // The failure of a relay would interrupt the tasks of a sink.
        !dispatch.is_retry
            && !self.stages[dispatch.task.stage].fragment.plan.is::<crate::sink::SinkExec>()
            && dispatch.inputs.iter().filter_map(measure_inline_share).sum::<u64>()
                <= MAX_BATCHED_INPUT_SIZE
    }

    fn start_batch(&mut self, relay: NodeId, dispatches: &[&Dispatch]) -> SqlResult<()> {
        let index = dispatches[0].task.stage;
        let mut request = BatchRequest {
            stage: self.build_stage_request(index).expect("a stage with several tasks is shipped"),
            assignments: Vec::new(),
            broadcast_inputs: Vec::new(),
            key_inputs: Vec::new(),
            combiner: self.stages[index].encoded_combiner.clone().map(|plan| (index, plan)),
        };
        for dispatch in dispatches {
            let mut assignment = self.build_assignment(dispatch)?;
            request.key_inputs = std::mem::take(&mut assignment.key_inputs);
            (request.broadcast_inputs, assignment.inputs) = assignment
                .inputs
                .into_iter()
                .partition(|input| input.kind == ExchangeKind::Broadcast);
            request.assignments.push((dispatch.node, assignment));
        }
        let short_stragglers = request.assignments.iter().map(|(_, one)| one.short_straggler);
        let request = encode_message(&(&request, short_stragglers.collect_vec()));
        let network = self.executor.get_network().clone();
        let call = async move {
            let request_size = request.len();
            let response = network.call_service(relay, TrafficClass::Query, BATCH_SERVICE, request);
            let response = response.await.ok()?;
            let mut reply: BatchReply = decode_message(&response).ok()?;
            reply.report.add_transfer(network.get_node_id(), relay, request_size);
            reply.report.add_transfer(relay, network.get_node_id(), response.len());
            Some(reply)
        };
        let attempts = dispatches.iter().map(|dispatch| dispatch.attempt).collect();
        let call =
            self.start_call(call.map(move |reply| Event::BatchEnded { relay, attempts, reply }));
        for dispatch in dispatches {
            self.scheduler.set_relay(dispatch.attempt, relay);
            self.record_attempt(dispatch, relay, call.clone());
        }
        Ok(())
    }

    /// Handles the `reply` of `relay` to the batch of `attempts`, or `None` if the call has failed.
    pub(super) fn handle_batch_reply(
        &mut self,
        now: Duration,
        relay: NodeId,
        mut attempts: Vec<AttemptId>,
        reply: Option<BatchReply>,
    ) {
        let Some(BatchReply { combined, mut separate, has_stragglers, report, combiner_time }) =
            reply
        else {
            return self.scheduler.handle_relay_failure(now, relay);
        };
        let stage = self.attempts[&attempts[0]].task.stage;
        self.metrics.add_report(stage, report);
        let combined_attempts = combined.iter().map(|(attempt, _)| *attempt).collect_vec();
        if self.scheduler.would_accept_all(&combined_attempts) {
            separate.extend(combined);
        }
        separate.sort_by_key(|(_, reply)| (reply.outcome.is_err(), reply.run_time));
        for (attempt, reply) in separate {
            attempts.retain(|&other| other != attempt);
            self.handle_reply(now, attempt, reply, Some((relay, combiner_time)));
        }
        for attempt in attempts {
            if has_stragglers && !combined_attempts.contains(&attempt) {
                self.scheduler.handle_straggler(attempt);
            }
            self.await_attempt(relay, attempt);
        }
    }

    /// Asks `relay` for the separate reply of `attempt`, unless that is cancelled.
    fn await_attempt(&mut self, relay: NodeId, attempt: AttemptId) {
        if self.attempts[&attempt].call.is_some() {
            let request = encode_message(&(self.query, attempt));
            let reply = request_task_reply(self.executor.clone(), relay, AWAIT_SERVICE, request);
            let call = self.start_call(reply.map(move |reply| Event::TaskEnded(attempt, reply)));
            self.attempts.entry(attempt).and_modify(|record| record.call = Some(call));
        }
    }

    /// Suspects the relays whose batch was overtaken. The query can end before their probes time out,
    /// and the next one would wait for a paused relay again.
    ///
    /// A slow relay cannot report itself, because all its members seem equally late to it. Many
    /// overtaken relays indicate a busy cluster instead.
    pub(super) fn suspect_overtaken_relays(&self) {
        let relays = self.scheduler.list_overtaken_relays().collect_vec();
        let is_single_scan =
            find_single_scan(&self.stages).is_some() && self.stages[0].encoded_combiner.is_some();
        for &relay in &relays {
            self.executor.suspect_node(relay);
            // A short stage is also overtaken after a single delay, such as a retransmission.
            let is_confirmed = !self.scheduler.get_overtaken_nodes().contains(&relay)
                || self.executor.slow_nodes.record_delay(relay);
            if is_single_scan && is_confirmed && relays.len() <= MAX_REPORTED_RELAY_COUNT {
                report_slow_node(&self.executor, relay);
            }
        }
    }

    /// Frees the state of the query at each node, through the relay that gave it a task.
    pub(super) fn release_participants(&self) {
        let routes = self.participants.iter().map(|(&node, &relay)| {
            (if self.scheduler.is_reliable(relay) { relay } else { node }, node)
        });
        for (relay, mut members) in routes.into_group_map() {
            members.retain(|&node| node != relay && node != self.executor.get_node_id());
            if relay != self.executor.get_node_id() || !members.is_empty() {
                send_release(&self.executor, relay, self.query, &members);
            }
        }
    }
}
