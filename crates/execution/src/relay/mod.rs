//! Starts the attempts of a wide stage through a tree, and merges their outputs on the way back.
//!
//! A call costs each end some hundred microseconds, so a coordinator that calls 300 nodes is slower
//! than their scans. It therefore sends one *batch* of attempts to a *relay* in each group of nearby
//! nodes (`groups`). The relay starts them, runs the stage's combiner over their outputs, and replies
//! once. A scan with an aggregate so costs one round trip between regions, and 18 calls at the
//! coordinator of 300 nodes.
//!
//! A relay makes no scheduling decision. If an attempt fails or is much slower than the others, the
//! relay replies with what it has. The coordinator then awaits each remaining attempt with a call of
//! its own, and may meanwhile run the task elsewhere.

mod groups;
mod slow_nodes;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, ready};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rumordb_network::TrafficClass;
use rumordb_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};
use tokio_util::task::AbortOnDropHandle;

pub use self::groups::{list_groups, maintain_connections};
pub use self::slow_nodes::{SlowNodes, report_slow_node};
use crate::exchange::{ExchangeKind, Source, StageInput};
use crate::metrics::TaskReport;
use crate::protocol::{RELEASE_SERVICE, decode_message, encode_message};
use crate::scheduler::{AttemptFailure, AttemptId};
use crate::task::{
    StageRequest, TaskAssignment, TaskKind, TaskReply, TaskRequest, call_task_service, run_request,
};
use crate::{Executor, KeySource, QueryId, StageIndex};

/// A stage with at most this many tasks uses no relay, unless it has a combiner.
pub const MAX_DIRECT_TASK_COUNT: usize = 32;

/// Once half of a batch has ended, the relay waits as long again for the rest, within these limits.
/// A long batch gets half as long again.
const MIN_GRACE_PERIOD: Duration = Duration::from_millis(80);
const MAX_GRACE_PERIOD: Duration = Duration::from_millis(200);
/// The minimum for more than two scans with a combiner, whose hedges ship few rows. It is about the round
/// trip between regions that a hedge costs.
const MIN_WIDE_GRACE_PERIOD: Duration = Duration::from_millis(30);

/// The request of [`crate::protocol::BATCH_SERVICE`]. Each [`TaskAssignment::short_straggler`] follows it.
#[derive(Debug, Serialize, Deserialize)]
pub struct BatchRequest {
    pub stage: StageRequest,
    /// They lack the broadcast inputs and the keys, which are equal for all and travel once.
    pub assignments: Vec<(NodeId, TaskAssignment)>,
    pub broadcast_inputs: Vec<StageInput>,
    pub key_inputs: Vec<(KeySource, StageInput)>,
    /// The index of the stage, and the encoded [`crate::Stage::combiner`].
    pub combiner: Option<(StageIndex, Bytes)>,
}

/// The attempts that have ended. The others are available from [`crate::protocol::AWAIT_SERVICE`].
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct BatchReply {
    /// The first has the merged output of all, and the others have none. They count only together.
    /// [`crate::protocol::AWAIT_SERVICE`] has their separate outputs.
    pub combined: Vec<(AttemptId, TaskReply)>,
    pub separate: Vec<(AttemptId, TaskReply)>,
    /// Whether the other attempts have exceeded the grace period.
    pub has_stragglers: bool,
    /// What the relay has used.
    pub report: TaskReport,
    pub combiner_time: Duration,
}

/// The attempts of one query that the coordinator may still await at this relay.
#[derive(Default)]
struct RetainedAttempts(Mutex<HashMap<AttemptId, BoxFuture<'static, TaskReply>>>);

/// The handler of [`crate::protocol::BATCH_SERVICE`].
pub async fn serve_batch(executor: Arc<Executor>, request: Bytes) -> Bytes {
    let message = decode_message(&request)
        .or_else(|_| decode_message(&request).map(|request| (request, Vec::new())));
    let Ok((
        BatchRequest { stage, mut assignments, broadcast_inputs, key_inputs, combiner },
        short_stragglers,
    )) = message
    else {
        return Bytes::new();
    };
    for ((_, assignment), node) in assignments.iter_mut().zip(short_stragglers) {
        assignment.short_straggler = node;
    }
    let Some(&(_, TaskAssignment { query, coordinator, attempt, .. })) = assignments.first() else {
        return Bytes::new();
    };
    let is_wide_scan = combiner.is_some()
        && assignments.len() > 2
        && broadcast_inputs.is_empty()
        && assignments.iter().all(|(_, assignment)| assignment.inputs.is_empty());
    let min_period = if is_wide_scan { MIN_WIDE_GRACE_PERIOD } else { MIN_GRACE_PERIOD };
    let query_state = executor.queries.open_state(query);
    let start_attempt = |(node, mut assignment): (NodeId, TaskAssignment)| {
        assignment.inputs.extend_from_slice(&broadcast_inputs);
        assignment.key_inputs.clone_from(&key_inputs);
        let attempt = assignment.attempt;
        let request = TaskRequest { assignment, stage: stage.clone() };
        let call = tokio::spawn(call_task_service(executor.clone(), node, request));
        let reply = AbortOnDropHandle::new(call)
            .map(|reply| reply.unwrap_or_else(|_| AttemptFailure::Unreachable.into()));
        (attempt, reply.boxed())
    };
    let mut attempts: HashMap<_, _> = assignments.into_iter().map(start_attempt).collect();
    let mut reply = collect_replies(&mut attempts, min_period).await;
    if let Some((stage_index, fragment)) = combiner {
        let sources = reply.separate.iter().filter_map(|(_, reply)| find_inline_source(reply));
        let (kind, sources) = (ExchangeKind::Gather, sources.collect());
        // As a short query of its own, the combiner is not paused behind the scans of other queries.
        let query = QueryId::generate_random();
        let _release_on_drop = executor.queries.open_state(query).cancellation.clone().drop_guard();
        let assignment = TaskAssignment {
            query,
            coordinator,
            attempt,
            task_index: 0,
            partitions: Vec::new(),
            hedged_node: None,
            short_straggler: None,
            kind: TaskKind::Ordinary,
            inputs: vec![StageInput { stage: stage_index, kind, share: 0, sources }],
            key_inputs: Vec::new(),
        };
        let request = TaskRequest { assignment, stage: StageRequest { fragment, ..stage } };
        let originals = reply.replace_inline_outputs(run_request(executor, request).await);
        attempts.extend(originals.into_iter().map(|(id, reply)| (id, ready(reply).boxed())));
    }
    query_state.get_value::<RetainedAttempts>().0.lock().extend(attempts);
    encode_message(&reply)
}

/// Removes `attempts` as they end, until all have, one has failed, or the grace period is over. That
/// lasts at least `min_period`.
async fn collect_replies(
    attempts: &mut HashMap<AttemptId, BoxFuture<'static, TaskReply>>,
    min_period: Duration,
) -> BatchReply {
    let (start_time, half_count) = (Instant::now(), attempts.len().div_ceil(2));
    let mut running: FuturesUnordered<_> =
        attempts.iter_mut().map(|(&id, reply)| reply.map(move |reply| (id, reply))).collect();
    let (mut batch, mut deadline) = (BatchReply::default(), None);
    loop {
        let next_reply = match deadline {
            Some(deadline) => timeout_at(deadline, running.next()).await,
            None => Ok(running.next().await),
        };
        batch.has_stragglers = next_reply.is_err();
        let Ok(Some((id, reply))) = next_reply else { break };
        let has_failed = reply.outcome.is_err();
        batch.separate.push((id, reply));
        if has_failed {
            break;
        }
        if batch.separate.len() == half_count {
            let median = start_time.elapsed();
            let grace_period = median.clamp(min_period, MAX_GRACE_PERIOD).max(median / 2);
            deadline = Some(Instant::now() + grace_period);
        }
    }
    drop(running);
    batch.separate.iter().for_each(|(id, _)| _ = attempts.remove(id));
    batch
}

fn find_inline_source(reply: &TaskReply) -> Option<Source> {
    Some(Source::Inline(reply.outcome.as_ref().ok()?.inline_shares.first()?.clone()))
}

impl BatchReply {
    /// Replaces the inline outputs by that of their `combiner`, and returns them. If the combiner has
    /// failed they stay, and the stage's consumer meets the same error or none.
    fn replace_inline_outputs(&mut self, combiner: TaskReply) -> Vec<(AttemptId, TaskReply)> {
        (self.report.nodes, self.combiner_time) = (combiner.report.nodes, combiner.run_time);
        let Ok(mut output) = combiner.outcome else { return Vec::new() };
        let is_inline = |(_, reply): &mut (_, TaskReply)| find_inline_source(reply).is_some();
        let originals: Vec<_> = self.separate.extract_if(.., is_inline).collect();
        for (id, TaskReply { report, run_time, .. }) in &originals {
            let (report, outcome) = (report.clone(), Ok(output.clone()));
            self.combined.push((*id, TaskReply { report, outcome, run_time: *run_time }));
            (output.byte_counts, output.inline_shares) = (vec![0], vec![Vec::new()]);
        }
        originals
    }
}

/// The handler of [`crate::protocol::AWAIT_SERVICE`].
pub async fn serve_await(executor: Arc<Executor>, request: Bytes) -> Bytes {
    let attempt = decode_message(&request).ok().and_then(|(query, attempt): (_, AttemptId)| {
        executor
            .queries
            .find_state(query)?
            .get_value::<RetainedAttempts>()
            .0
            .lock()
            .remove(&attempt)
    });
    match attempt {
        Some(attempt) => encode_message(&attempt.await),
        None => Bytes::new(),
    }
}

/// Frees the state of `query` at `node`, which passes that on to `members`. If a message is lost,
/// the query's lease expires.
pub fn send_release(executor: &Executor, node: NodeId, query: QueryId, members: &[NodeId]) {
    let message = encode_message(&(query, members));
    _ = executor.get_network().send_message(node, TrafficClass::Query, RELEASE_SERVICE, message);
}

/// The handler of [`RELEASE_SERVICE`].
pub fn handle_release(executor: &Executor, message: &[u8]) {
    if let Ok((query, members)) = decode_message::<(_, Vec<NodeId>)>(message) {
        executor.queries.release_state(query);
        members.into_iter().for_each(|member| send_release(executor, member, query, &[]));
    }
}
