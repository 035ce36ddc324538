//! Runs one attempt of a task that is not the last stage's.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use datafusion::physical_plan::{ExecutionPlan, PhysicalExpr};
use rumordb_network::{NetworkError, ServiceId, TrafficClass};
use rumordb_replication::{ReadDeadline, ReadPlan};
use rumordb_types::{NodeId, PartitionId, SqlError, SqlResult, SqlState};
use serde::{Deserialize, Serialize};

use crate::exchange::{OutputDescriptor, OutputSummary, StageInput, write_output};
use crate::metrics::TaskReport;
use crate::protocol::{TASK_SERVICE, decode_message, encode_message};
use crate::scheduler::{AttemptFailure, AttemptId};
use crate::{Executor, KeySource, QueryId, TaskEnvironment};

/// A stalled task on a node that answers probes is hedged after this time, also by a busy node.
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(5);

/// What all tasks of a stage run.
#[derive(Clone)]
pub struct Fragment {
    pub plan: Arc<dyn ExecutionPlan>,
    /// The keys of a hash exchange.
    pub keys: Vec<Arc<dyn PhysicalExpr>>,
    pub output: Arc<OutputDescriptor>,
}

impl Fragment {
    /// Returns the fragment whose whole output travels with its reply.
    pub fn with_inline_output(plan: Arc<dyn ExecutionPlan>) -> Self {
        let output = Arc::new(OutputDescriptor { inline_limit: usize::MAX, ..Default::default() });
        Self { plan, keys: Vec::new(), output }
    }
}

/// What becomes of the output of a task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TaskKind {
    Ordinary,
    /// Its stage has a [`crate::Stage::combiner`].
    Combined,
    /// It returns to a task on another replica.
    RemoteSubtask,
    /// A sink consumes it, so the task must not start again.
    Sink,
}

/// What distinguishes one attempt from the others of its stage.
#[derive(Debug, Serialize, Deserialize)]
pub struct TaskAssignment {
    pub query: QueryId,
    pub coordinator: NodeId,
    pub attempt: AttemptId,
    pub task_index: usize,
    /// The storage partitions that it reads. Empty for other placements.
    pub partitions: Vec<PartitionId>,
    pub kind: TaskKind,
    /// The node of the slow attempt, if this one is a hedge.
    pub hedged_node: Option<NodeId>,
    /// The same for an attempt that replaces a late one of a short stage, and waits for no idle node. Only the hedge
    /// of a stalled task has both. It follows the request in its message, where protocol version 8 ignores it.
    #[serde(skip)]
    pub short_straggler: Option<NodeId>,
    pub inputs: Vec<StageInput>,
    /// The key outputs that the task reads, if they are complete.
    pub key_inputs: Vec<(KeySource, StageInput)>,
}

/// The request of [`crate::protocol::TASK_SERVICE`]. It is self-contained, so that a task costs one
/// round trip. The coordinator encodes the shared parts once.
#[derive(Debug, Serialize, Deserialize)]
pub struct TaskRequest {
    pub assignment: TaskAssignment,
    pub stage: StageRequest,
}

/// What the requests of all attempts of a stage share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StageRequest {
    /// The result of [`encode_read_plan`].
    pub read_plan: Bytes,
    pub deadline: ReadDeadline,
    /// The result of [`crate::codec::PlanCodec::encode_fragment`].
    pub fragment: Bytes,
}

/// The end of an attempt.
#[derive(Debug, Serialize, Deserialize)]
pub struct TaskReply {
    pub report: TaskReport,
    pub outcome: Result<OutputSummary, AttemptFailure>,
    /// The wall time of the attempt on its node.
    pub run_time: Duration,
}

impl From<AttemptFailure> for TaskReply {
    fn from(failure: AttemptFailure) -> Self {
        Self { report: TaskReport::default(), outcome: Err(failure), run_time: Duration::ZERO }
    }
}

pub fn encode_read_plan(executor: &Executor, read_plan: &ReadPlan) -> Bytes {
    encode_message(&(
        executor.get_replication().compact_cut(&read_plan.cut),
        read_plan.layout.version,
        &read_plan.replicas,
        &read_plan.avoided_nodes,
    ))
}

/// The handler of [`crate::protocol::TASK_SERVICE`].
pub async fn serve_task(executor: Arc<Executor>, request: Bytes) -> Bytes {
    let message = decode_message(&request).or_else(|_| Ok((decode_message(&request)?, None)));
    encode_message(&match message {
        Ok((TaskRequest { assignment, stage }, short_straggler)) => {
            let assignment = TaskAssignment { short_straggler, ..assignment };
            run_request(executor, TaskRequest { assignment, stage }).await
        }
        Err(error) => AttemptFailure::Refused(error).into(),
    })
}

/// Runs `request` on this node.
pub async fn run_request(executor: Arc<Executor>, request: TaskRequest) -> TaskReply {
    if let TaskAssignment { hedged_node: Some(node), short_straggler: None, .. } =
        request.assignment
    {
        delay_hedge(&executor, node).await;
    }
    match open_environment(executor.clone(), request) {
        Ok((environment, fragment)) => {
            let decode =
                move || executor.codec.decode_fragment(&fragment, executor.get_task_context());
            run_attempt(environment, decode).await
        }
        Err(error) => AttemptFailure::Refused(error).into(),
    }
}

/// Waits until this node is idle, or `slow_node` is silent. In an overloaded replica set every task is
/// late, and hedges would only add to the overload.
async fn delay_hedge(executor: &Executor, slow_node: NodeId) {
    tokio::select! {
        biased;
        () = executor.admission.wait_until_idle() => {}
        () = executor.wait_until_silent(slow_node) => {}
        () = tokio::time::sleep(MAX_HEDGE_DELAY) => {}
    }
}

/// Runs `request` on `node`.
pub async fn call_task_service(
    executor: Arc<Executor>,
    node: NodeId,
    request: TaskRequest,
) -> TaskReply {
    let message = encode_message(&(&request, request.assignment.short_straggler));
    request_task_reply(executor, node, TASK_SERVICE, message).await
}

/// Calls a `service` whose response is a [`TaskReply`], and counts both messages in its report.
pub async fn request_task_reply(
    executor: Arc<Executor>,
    node: NodeId,
    service: ServiceId,
    request: Bytes,
) -> TaskReply {
    let request_size = request.len();
    let response = match executor
        .get_network()
        .call_service(node, TrafficClass::Query, service, request)
        .await
    {
        Ok(response) => response,
        Err(error @ NetworkError::PayloadTooLarge { .. }) => {
            let error = SqlError::new(
                SqlState::PROGRAM_LIMIT_EXCEEDED,
                format!("cannot send a task: {error}"),
            );
            return AttemptFailure::Fatal(error).into();
        }
        Err(_) => return AttemptFailure::Unreachable.into(),
    };
    let mut reply: TaskReply =
        decode_message(&response).unwrap_or_else(|_| AttemptFailure::Unreachable.into());
    reply.report.add_transfer(executor.get_node_id(), node, request_size);
    reply.report.add_transfer(node, executor.get_node_id(), response.len());
    reply
}

fn open_environment(
    executor: Arc<Executor>,
    TaskRequest { assignment, stage }: TaskRequest,
) -> SqlResult<(Arc<TaskEnvironment>, Bytes)> {
    let StageRequest { read_plan, deadline, fragment } = stage;
    let (cut, layout_version, replicas, avoided_nodes) = decode_message(&read_plan)?;
    let layout = executor.get_replication().find_layout(layout_version)?;
    let read_plan = Arc::new(ReadPlan {
        cut: executor.get_replication().expand_cut(&cut)?,
        layout,
        replicas,
        avoided_nodes,
        deadline,
        ..ReadPlan::default()
    });
    Ok((TaskEnvironment::new(executor, assignment, read_plan, None), fragment))
}

/// Runs the fragment that `build_fragment` returns, until its output is complete or streaming.
pub async fn run_attempt(
    environment: Arc<TaskEnvironment>,
    build_fragment: impl FnOnce() -> SqlResult<Fragment> + Clone + Send + Sync + 'static,
) -> TaskReply {
    let start_time = Instant::now();
    let attempt = environment.run_restartable(|| {
        let (environment, build_fragment) = (environment.clone(), build_fragment.clone());
        async move { write_output(environment, build_fragment()?).await }
    });
    let outcome = match environment.query_state.cancellation.run_until_cancelled(attempt).await {
        Some(result) => result.map_err(|error| environment.classify_error(error)),
        None => Err(AttemptFailure::Unreachable),
    };
    TaskReply { report: environment.take_report(), outcome, run_time: start_time.elapsed() }
}
