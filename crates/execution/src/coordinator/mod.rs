//! Drives the [`Scheduler`] of one query: turns its actions into calls, and replies into events.

mod batches;
mod hash_file;
mod hedge_history;
mod prepare;
mod result;
mod sent_rows;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use datafusion::physical_plan::execution_plan::reset_plan_states;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use rumordb_replication::ReadPlan;
use rumordb_replication::service::PAUSE_THRESHOLD;
use rumordb_sql::convert_error;
use rumordb_types::{NodeId, SqlError, SqlResult, SqlState};
use tokio::sync::mpsc;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::AbortOnDropHandle;

use self::prepare::{PreparedStage, QueryPreparation};
use self::result::{HeldResult, ResultPart, SharedSentRows};
use self::sent_rows::SentRows;
use crate::exchange::{ExchangeKind, OutputSummary, StageInput};
use crate::metrics::TaskReport;
use crate::relay::{BatchReply, report_slow_node};
use crate::scheduler::*;
use crate::sink::SinkExec;
use crate::suspicion::probe_node;
use crate::task::{
    Fragment, StageRequest, TaskAssignment, TaskKind, TaskReply, TaskRequest, call_task_service,
    encode_read_plan, run_attempt,
};
use crate::{
    Executor, KeySource, MetricsHandle, QueryId, ResourceShare, StageGraph, StageIndex,
    StageMetrics, TaskCompletion, TaskEnvironment,
};

pub(crate) use self::hedge_history::HedgeHistory;
pub use self::result::ResultStream;

const TICK_INTERVAL: Duration = Duration::from_millis(25);
/// The interval until the query has the age [`MAX_CLOCK_STEP`], in which short stages start their hedges.
const INITIAL_TICK_INTERVAL: Duration = Duration::from_millis(10);
/// The most that the scheduler's clock advances at once, so that a coordinator that was paused
/// itself does not blame the other nodes.
const MAX_CLOCK_STEP: Duration = Duration::from_millis(200);

/// Starts coordinating `graph` on the network runtime.
pub fn start_query(
    executor: Arc<Executor>,
    graph: StageGraph,
    read_plan: ReadPlan,
    share: ResourceShare,
) -> SqlResult<ResultStream> {
    let (query, started_at) = (QueryId { share, ..QueryId::generate_random() }, Instant::now());
    let preparation = QueryPreparation::new(&executor, &read_plan, &graph.stages)?;
    let indices = 0..graph.stages.len();
    let stages: Vec<_> =
        indices.clone().map(|index| preparation.prepare_stage(index)).try_collect()?;
    let descriptors = indices.map(|index| preparation.describe_stage(index, query)).collect_vec();
    let metrics = MetricsHandle::default();
    let build_stage_metrics =
        |(stage, descriptor): (&PreparedStage, &StageDescriptor)| StageMetrics {
            task_count: descriptor.candidates.len(),
            inputs: stage
                .key_sources
                .iter()
                .map(|keys| keys.stage)
                .chain(stage.producers.clone())
                .collect(),
            ..StageMetrics::default()
        };
    metrics.update_query(|metrics| {
        metrics.stages = stages.iter().zip(&descriptors).map(build_stage_metrics).collect()
    });
    let suspected_nodes = executor.suspected_nodes.list_nodes(executor.get_network());
    let schema = stages[stages.len() - 1].fragment.plan.schema();
    let (sender, receiver) = mpsc::channel(2);
    let mut scheduler = Scheduler::new(descriptors, executor.get_node_id(), suspected_nodes);
    scheduler.set_deadline(read_plan.deadline.limit_timeout(Duration::MAX));
    scheduler.avoid_nodes(read_plan.avoided_nodes.iter().copied());
    if let Some(fragment) = find_single_scan(&stages) {
        let task_count = stages[0].partitions.len();
        scheduler.set_late_nodes(executor.hedge_history.list_late_nodes(fragment, task_count));
    }
    let coordinator = Coordinator {
        scheduler,
        executor: executor.clone(),
        query,
        encoded_read_plan: encode_read_plan(&executor, &read_plan),
        read_plan: Arc::new(read_plan),
        stage_start_times: vec![None; stages.len()],
        stages,
        attempts: HashMap::new(),
        events: FuturesUnordered::new(),
        participants: HashMap::new(),
        metrics: metrics.clone(),
        sender,
        sent_rows: SharedSentRows::default(),
        started_at,
    };
    let coordination =
        AbortOnDropHandle::new(executor.network_runtime.spawn(coordinator.run_query()));
    Ok(ResultStream::new(schema, metrics, receiver, coordination))
}

/// Returns the encoded fragment of the first of `stages`, if it scans partitions and only the last stage follows.
fn find_single_scan(stages: &[PreparedStage]) -> Option<&Bytes> {
    let [scan, _] = stages else { return None };
    scan.encoded_fragment.as_ref().filter(|_| scan.partitions.len() >= MIN_SHORT_STAGE_TASK_COUNT)
}

struct Coordinator {
    executor: Arc<Executor>,
    query: QueryId,
    read_plan: Arc<ReadPlan>,
    encoded_read_plan: Bytes,
    stages: Vec<PreparedStage>,
    scheduler: Scheduler,
    attempts: HashMap<AttemptId, AttemptRecord>,
    /// The calls in flight. A cancelled one yields `None`.
    events: FuturesUnordered<BoxFuture<'static, Option<Event>>>,
    /// The nodes that may hold state of the query, each with its relay or else itself.
    participants: HashMap<NodeId, NodeId>,
    metrics: MetricsHandle,
    sender: mpsc::Sender<SqlResult<ResultPart>>,
    sent_rows: SharedSentRows,
    started_at: Instant,
    stage_start_times: Vec<Option<Instant>>,
}

struct AttemptRecord {
    task: TaskId,
    node: NodeId,
    /// Cancels the call that awaits it, once all attempts of that call have dropped this.
    call: Option<Arc<DropGuard>>,
    retry_delay: Option<Duration>,
    /// Set once the scheduler has accepted it.
    output: Option<OutputSummary>,
}

enum Event {
    TaskEnded(AttemptId, TaskReply),
    BatchEnded { relay: NodeId, attempts: Vec<AttemptId>, reply: Option<BatchReply> },
    LastStageEnded(AttemptId, Arc<TaskEnvironment>, SqlResult<HeldResult>),
    ProbeEnded { node: NodeId, has_answered: bool },
    ResultSent(Arc<TaskEnvironment>, SqlResult<ResultPart>),
}

impl Coordinator {
    async fn run_query(mut self) {
        let last_part = self.handle_events().await;
        self.metrics.update_query(|metrics| metrics.wall_time = self.started_at.elapsed());
        let sender = self.sender.clone();
        // The client's runtime gets the result first if there is room, but a slow client must not
        // delay the release of the other nodes.
        if let Err(mpsc::error::TrySendError::Full(last_part)) = sender.try_send(last_part) {
            drop(self);
            let _ = sender.send(last_part).await;
        }
    }

    /// Returns the last part of the result.
    async fn handle_events(&mut self) -> SqlResult<ResultPart> {
        let (mut now, mut last_instant) = (Duration::ZERO, Instant::now());
        loop {
            let credit = self.executor.hedge_history.get_credit();
            self.scheduler.set_hedge_credit(credit);
            let actions = self.scheduler.poll_actions(now);
            self.executor.hedge_history.charge_hedges(credit - self.scheduler.get_hedge_credit());
            let actions = actions.map_err(|failure| self.describe_failure(failure))?;
            self.perform_actions(actions)?;
            let interval = if now < MAX_CLOCK_STEP { INITIAL_TICK_INTERVAL } else { TICK_INTERVAL };
            let mut next_event = tokio::select! {
                Some(event) = self.events.next() => Some(event),
                () = tokio::time::sleep(interval) => None,
            };
            let step = std::mem::replace(&mut last_instant, Instant::now()).elapsed();
            now += step.min(MAX_CLOCK_STEP);
            if step < PAUSE_THRESHOLD {
                self.scheduler.record_skipped_time(step.saturating_sub(MAX_CLOCK_STEP));
            }
            while let Some(event) = next_event {
                if let Some(last_part) = event.and_then(|event| self.handle_event(now, event)) {
                    return last_part;
                }
                next_event = self.events.next().now_or_never().flatten();
            }
        }
    }

    fn handle_event(&mut self, now: Duration, event: Event) -> Option<SqlResult<ResultPart>> {
        match event {
            Event::TaskEnded(attempt, reply) => self.handle_reply(now, attempt, reply, None),
            Event::BatchEnded { relay, attempts, reply } => {
                self.handle_batch_reply(now, relay, attempts, reply)
            }
            Event::ProbeEnded { node, has_answered } => {
                self.scheduler.handle_probe_result(now, node, has_answered)
            }
            Event::LastStageEnded(attempt, environment, Err(error)) => {
                let report = environment.take_report();
                let reply = TaskReply { report, ..environment.classify_error(error).into() };
                self.handle_reply(now, attempt, reply, None);
            }
            Event::LastStageEnded(attempt, environment, Ok(result)) => {
                if self.scheduler.handle_completion(
                    now,
                    attempt,
                    OutputLocation::Inline,
                    Vec::new(),
                ) {
                    let parts = result.send_parts(
                        environment.clone(),
                        self.sender.clone(),
                        self.sent_rows.clone(),
                    );
                    self.events
                        .push(parts.map(|part| Some(Event::ResultSent(environment, part))).boxed());
                }
            }
            Event::ResultSent(environment, last_part) => {
                self.record_output(self.stages.len() - 1, environment.take_report());
                let is_resumable = (self.sent_rows.try_lock())
                    .is_ok_and(|rows| rows.as_ref().is_some_and(SentRows::is_resumable));
                match environment.lost_input.get() {
                    Some(&input) if last_part.is_err() && is_resumable => {
                        self.scheduler.handle_interrupted_result(now, input);
                    }
                    _ => return Some(last_part),
                }
            }
        }
        None
    }

    fn handle_reply(
        &mut self,
        now: Duration,
        attempt: AttemptId,
        TaskReply { report, outcome, run_time }: TaskReply,
        relay: Option<(NodeId, Duration)>,
    ) {
        let record = self.attempts.get_mut(&attempt).expect("a reply follows its dispatch");
        let stage = record.task.stage;
        match outcome {
            Ok(output) => {
                if self.scheduler.handle_completion(
                    now,
                    attempt,
                    output.location,
                    output.get_row_share_sizes().to_vec(),
                ) {
                    record.output = Some(output);
                    let (node, retry_delay) = (record.node, record.retry_delay);
                    let end_time = self.started_at.elapsed();
                    let completion =
                        TaskCompletion { node, run_time, end_time, retry_delay, relay };
                    self.metrics
                        .update_stage(stage, |metrics| metrics.completions.push(completion));
                    return self.record_output(stage, report);
                }
            }
            Err(failure) => {
                tracing::debug!(query = ?self.query, task = ?record.task, node = %record.node, ?failure, "an attempt failed");
                self.scheduler.handle_failure(now, attempt, failure);
            }
        }
        self.metrics.add_report(stage, TaskReport { nodes: report.nodes, ..TaskReport::default() });
    }

    fn record_output(&self, stage: StageIndex, report: TaskReport) {
        let wall_time = self.stage_start_times[stage].map_or(Duration::ZERO, |time| time.elapsed());
        self.metrics.add_report(stage, report);
        self.metrics.update_stage(stage, |metrics| metrics.wall_time = wall_time);
    }

    fn perform_actions(&mut self, actions: Vec<Action>) -> SqlResult<()> {
        let mut dispatches = Vec::new();
        for action in actions {
            match action {
                Action::Start(dispatch) => dispatches.push(dispatch),
                Action::Cancel(attempt) => {
                    self.attempts.entry(attempt).and_modify(|record| record.call = None);
                }
                Action::Suspect(node) => self.executor.suspect_node(node),
                Action::Probe(node) => {
                    let (network, query) = (self.executor.get_network().clone(), self.query);
                    self.events.push(Box::pin(async move {
                        let has_answered = probe_node(&network, node, Some(query)).await.is_ok();
                        Some(Event::ProbeEnded { node, has_answered })
                    }));
                }
            }
        }
        self.start_attempts(dispatches)
    }

    /// Starts an attempt without a relay.
    fn start_attempt(&mut self, dispatch: &Dispatch) -> SqlResult<()> {
        let Dispatch { attempt, task, node, .. } = *dispatch;
        let assignment = self.build_assignment(dispatch)?;
        let call = match self.build_stage_request(task.stage) {
            Some(stage) => {
                let request = TaskRequest { assignment, stage };
                let reply = call_task_service(self.executor.clone(), node, request);
                self.start_call(reply.map(move |reply| Event::TaskEnded(attempt, reply)))
            }
            None => self.start_call(self.run_local_attempt(task, assignment)),
        };
        self.record_attempt(dispatch, node, call);
        Ok(())
    }

    /// Runs `call` until it yields its event, or until the returned guard is dropped.
    fn start_call(&self, call: impl Future<Output = Event> + Send + 'static) -> Arc<DropGuard> {
        let cancellation = CancellationToken::new();
        self.events.push(cancellation.clone().run_until_cancelled_owned(call).boxed());
        Arc::new(cancellation.drop_guard())
    }

    /// Records that `call`, to `receiver`, has started the attempt of `dispatch`.
    fn record_attempt(&mut self, dispatch: &Dispatch, receiver: NodeId, call: Arc<DropGuard>) {
        let Dispatch { attempt, task, node, is_retry, .. } = *dispatch;
        let stage_start = *self.stage_start_times[task.stage].get_or_insert_with(Instant::now);
        let (call, retry_delay) = (Some(call), is_retry.then(|| stage_start.elapsed()));
        self.attempts
            .insert(attempt, AttemptRecord { task, node, call, retry_delay, output: None });
        self.participants.insert(node, receiver);
        self.metrics.update_stage(task.stage, |metrics| {
            metrics.start_time = stage_start - self.started_at;
            metrics.nodes.entry(node).or_default().retry_count += u64::from(is_retry);
        });
    }

    /// Returns `None` for a stage on the coordinator.
    fn build_stage_request(&self, stage: StageIndex) -> Option<StageRequest> {
        Some(StageRequest {
            fragment: self.stages[stage].encoded_fragment.clone()?,
            read_plan: self.encoded_read_plan.clone(),
            deadline: self.read_plan.deadline,
        })
    }

    fn build_assignment(&self, dispatch: &Dispatch) -> SqlResult<TaskAssignment> {
        let Dispatch { attempt, task, .. } = *dispatch;
        let stage = &self.stages[task.stage];
        Ok(TaskAssignment {
            query: self.query,
            coordinator: self.executor.get_node_id(),
            attempt,
            task_index: task.index,
            partitions: stage.partitions.get(task.index).cloned().unwrap_or_default(),
            kind: match stage.encoded_combiner {
                Some(_) => TaskKind::Combined,
                None if stage.fragment.plan.is::<SinkExec>() => TaskKind::Sink,
                None => TaskKind::Ordinary,
            },
            hedged_node: self.scheduler.find_hedged_node(task, attempt),
            short_straggler: self.scheduler.find_short_straggler(task, attempt),
            inputs: self.build_inputs(dispatch)?,
            key_inputs: stage
                .key_sources
                .iter()
                .filter_map(|&source| Some((source, self.build_key_input(dispatch, source)?)))
                .collect(),
        })
    }

    fn build_inputs(&self, dispatch: &Dispatch) -> SqlResult<Vec<StageInput>> {
        let build_input = |&stage: &StageIndex| {
            let inputs = dispatch.inputs.iter().filter(|(task, _)| task.stage == stage);
            let kind = self.stages[stage].kind;
            let share = if kind == ExchangeKind::Hash { dispatch.task.index } else { 0 };
            let sources = inputs.map(|(_, attempt)| {
                let record = &self.attempts[attempt];
                record.output.as_ref()?.build_source(record.node, *attempt, share)
            });
            let sources = sources.collect::<Option<_>>();
            let sources = sources.ok_or_else(|| {
                SqlError::internal(format!("an output of stage {stage} lacks share {share}"))
            })?;
            Ok(StageInput { stage, kind, share, sources })
        };
        self.stages[dispatch.task.stage].producers.iter().map(build_input).collect()
    }

    /// Returns where the keys of `source` are, unless one of its tasks had too many.
    fn build_key_input(&self, dispatch: &Dispatch, source: KeySource) -> Option<StageInput> {
        let (stage, kind) = (source.stage, ExchangeKind::Broadcast);
        let mut input = StageInput { stage, kind, share: 0, sources: Vec::new() };
        for (_, attempt) in dispatch.inputs.iter().filter(|(task, _)| task.stage == stage) {
            let record = &self.attempts[attempt];
            let output = record
                .output
                .as_ref()
                .filter(|output| output.has_all_keys.get(source.index) == Some(&true))?;
            input.share = output.get_row_share_sizes().len() + source.index;
            input.sources.push(output.build_source(record.node, *attempt, input.share)?);
        }
        Some(input)
    }

    /// Runs a task of [`crate::Placement::Coordinator`] on a fresh copy of its plan.
    fn run_local_attempt(
        &self,
        task: TaskId,
        assignment: TaskAssignment,
    ) -> BoxFuture<'static, Event> {
        let (attempt, fragment) = (assignment.attempt, self.stages[task.stage].fragment.clone());
        let metrics = Some(self.metrics.clone());
        let environment = TaskEnvironment::new(
            self.executor.clone(),
            assignment,
            self.read_plan.clone(),
            metrics,
        );
        if task.stage == self.stages.len() - 1 {
            return Box::pin(async move {
                let start_task =
                    || HeldResult::collect_start(environment.clone(), fragment.plan.clone());
                let result = environment.run_restartable(start_task).await;
                Event::LastStageEnded(attempt, environment, result)
            });
        }
        let reset_fragment = || {
            Ok(Fragment {
                plan: reset_plan_states(fragment.plan).map_err(convert_error)?,
                ..fragment
            })
        };
        run_attempt(environment, reset_fragment)
            .map(move |reply| Event::TaskEnded(attempt, reply))
            .boxed()
    }

    fn record_hedges(&self) {
        let history = &self.executor.hedge_history;
        let task_count = self.attempts.values().filter(|record| record.output.is_some()).count();
        history.add_credit(task_count);
        if let Some(fragment) = find_single_scan(&self.stages) {
            let has_task = |node| self.participants.contains_key(&node);
            let overtaken_nodes = self.scheduler.get_overtaken_nodes();
            history.record_execution(fragment, self.scheduler.get_delaying_nodes(), has_task);
            if !overtaken_nodes.is_empty() {
                let late_nodes = history.list_late_nodes(fragment, self.stages[0].partitions.len());
                let new_nodes = late_nodes.intersection(overtaken_nodes);
                new_nodes.for_each(|&node| report_slow_node(&self.executor, node));
            }
        }
    }

    fn describe_failure(&self, failure: QueryFailure) -> SqlError {
        let (tasks, cause) = match failure {
            QueryFailure::Error(error) => return error,
            QueryFailure::Unavailable { tasks, cause } => (tasks, cause),
        };
        let stages = tasks.iter().map(|task| &self.stages[task.stage]);
        let mut table_names = stages.clone().flat_map(|stage| &stage.table_names).collect_vec();
        if table_names.is_empty() {
            // The stages read only exchanges, but their partitions also store the query's tables.
            table_names.extend(self.stages.iter().flat_map(|stage| &stage.table_names));
        }
        let table_names = table_names.into_iter().unique().cloned().collect_vec();
        let partitions =
            stages.zip(&tasks).filter_map(|(stage, task)| stage.partitions.get(task.index));
        let partitions = partitions.flatten().copied().sorted().dedup().collect_vec();
        if !partitions.is_empty() {
            return self.executor.build_unavailable_error(
                &self.read_plan.layout,
                &table_names,
                &partitions,
                cause,
            );
        }
        cause.unwrap_or_else(|| {
            let message =
                format!("stage {} lost its nodes or its inputs repeatedly", tasks[0].stage);
            SqlError::new(SqlState::DATA_UNAVAILABLE, message)
        })
    }
}

impl Drop for Coordinator {
    fn drop(&mut self) {
        self.events.clear();
        self.executor.queries.release_state(self.query);
        self.release_participants();
        self.suspect_overtaken_relays();
        self.record_hedges();
    }
}
