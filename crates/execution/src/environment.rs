//! The context of one attempt, which operators reach through DataFusion's [`TaskContext`].

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use datafusion::common::internal_datafusion_err;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryPool;
use datafusion::execution::runtime_env::RuntimeEnv;
use futures::future::try_join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_replication::ReadPlan;
use rumordb_storage::TableSnapshot;
use rumordb_types::{
    Cut, Distribution, NodeId, PartitionId, SqlError, SqlResult, SqlState, TableSchema,
    VersionVector,
};

use crate::admission::Ticket;
use crate::exchange::{Source, SplitFilter, StageInput};
use crate::metrics::TaskReport;
use crate::query_state::QueryState;
use crate::runtime::CpuMeter;
use crate::scheduler::{AttemptFailure, AttemptId};
use crate::task::{TaskAssignment, TaskKind};
use crate::{Executor, MetricsHandle, NodeMetrics, QueryId, StageIndex};

/// How often a task starts again after newer queries left it too little memory. Older queries need
/// no limit, because their number only decreases.
const MAX_RESTART_COUNT: usize = 3;

/// What the operators of one task attempt know of their query and node.
pub struct TaskEnvironment {
    executor: Arc<Executor>,
    read_plan: Arc<ReadPlan>,
    report: Mutex<TaskReport>,
    memory_pool: Arc<dyn MemoryPool>,
    pub(crate) assignment: TaskAssignment,
    pub(crate) query_state: Arc<QueryState>,
    pub(crate) ticket: Arc<Ticket>,
    pub(crate) cpu_meter: CpuMeter,
    /// The first input that could not be read.
    pub(crate) lost_input: OnceLock<AttemptId>,
    pub(crate) split_filter: OnceLock<Arc<SplitFilter>>,
    /// On the coordinator, where the reports of streaming producers go.
    pub(crate) query_metrics: Option<MetricsHandle>,
}

impl TaskEnvironment {
    /// Returns the environment of the task that `context` belongs to.
    pub fn from_context(context: &TaskContext) -> Result<Arc<Self>> {
        let environment = context.session_config().get_extension();
        environment.ok_or_else(|| internal_datafusion_err!("the plan runs outside a task"))
    }

    /// Returns the id of the query.
    pub fn get_query_id(&self) -> QueryId {
        self.assignment.query
    }

    /// Returns the query's cut and the eligible replicas of all partitions.
    pub fn get_read_plan(&self) -> &ReadPlan {
        &self.read_plan
    }

    /// Returns the task's storage partition, if it reads exactly one.
    pub fn get_partition(&self) -> Option<PartitionId> {
        self.assignment.partitions.iter().copied().exactly_one().ok()
    }

    /// Returns a local partition from which the task can read a replicated table.
    pub fn choose_local_partition(&self) -> PartitionId {
        let choose_any = || self.read_plan.choose_local_partition(self.executor.get_node_id());
        self.assignment.partitions.first().copied().unwrap_or_else(choose_any)
    }

    /// Returns a filter that the only leaf of the task may apply to its output.
    pub fn get_split_filter(&self) -> Option<Arc<SplitFilter>> {
        self.split_filter.get().cloned()
    }

    /// Returns the node of the slow attempt, if this one is a hedge that has waited for an idle node.
    pub fn get_hedged_node(&self) -> Option<NodeId> {
        self.assignment.hedged_node
    }

    /// Returns the same if most other tasks of the stage have ended within a few round trips.
    pub fn get_short_straggler(&self) -> Option<NodeId> {
        self.assignment.short_straggler
    }

    /// Returns whether this node coordinates the query.
    pub fn is_coordinated_locally(&self) -> bool {
        self.assignment.coordinator == self.executor.get_node_id()
    }

    /// Returns the executor of this node.
    pub fn get_executor(&self) -> &Arc<Executor> {
        &self.executor
    }

    /// Returns the query's share of this node's memory.
    pub fn get_memory_pool(&self) -> &Arc<dyn MemoryPool> {
        &self.memory_pool
    }

    /// Returns the rows of `schema` at the query's cut: those of the task's partitions, or all rows
    /// of a replicated table.
    pub async fn read_snapshot(&self, schema: &TableSchema) -> SqlResult<TableSnapshot> {
        self.read_snapshot_at_cut(schema, &self.read_plan.cut).await
    }

    /// Returns the same at `cut`.
    pub(crate) async fn read_snapshot_at_cut(
        &self,
        schema: &TableSchema,
        cut: &Cut,
    ) -> SqlResult<TableSnapshot> {
        let deadline = self.read_plan.deadline;
        self.read_partitions(schema, |id| self.executor.read_snapshot(id, schema, cut, deadline))
            .await
    }

    /// Returns those rows of `schema` that the first of `cuts` has and the second lacks.
    pub(crate) async fn read_row_difference(
        &self,
        schema: &TableSchema,
        cuts: [&VersionVector; 2],
    ) -> SqlResult<TableSnapshot> {
        let deadline = self.read_plan.deadline;
        self.read_partitions(schema, |id| {
            self.executor.read_row_difference(id, schema, cuts, deadline)
        })
        .await
    }

    async fn read_partitions<F: Future<Output = SqlResult<TableSnapshot>>>(
        &self,
        schema: &TableSchema,
        read_partition: impl Fn(PartitionId) -> F,
    ) -> SqlResult<TableSnapshot> {
        let partitions = match &schema.distribution {
            Distribution::Replicated => &[self.choose_local_partition()][..],
            Distribution::Hash(_) => &self.assignment.partitions,
        };
        if partitions.is_empty() {
            let message = format!("table {} is scanned by a task without a partition", schema.name);
            return Err(SqlError::internal(message));
        }
        let snapshots =
            try_join_all(partitions.iter().copied().map(read_partition).collect_vec()).await;
        let snapshots = snapshots.map_err(|error| SqlError {
            message: format!("cannot read table \"{}\": {}", schema.name, error.message),
            ..error
        })?;
        Ok(TableSnapshot {
            parts: snapshots.into_iter().flat_map(|snapshot| snapshot.parts).collect(),
        })
    }

    /// Counts stored rows that this node examined.
    pub fn add_rows_scanned(&self, row_count: u64) {
        self.report.lock().get_node_mut(self.executor.get_node_id()).rows_scanned += row_count;
    }

    /// Counts a call to `node` on both ends: its payload sizes and the CPU time that `node` used.
    /// The bytes of a call to this node are not counted.
    pub fn add_call_metrics(
        &self,
        node: NodeId,
        request_size: usize,
        response_size: usize,
        cpu_time: Duration,
    ) {
        let (own_node, mut report) = (self.executor.get_node_id(), self.report.lock());
        report.add_transfer(own_node, node, request_size);
        report.add_transfer(node, own_node, response_size);
        report.get_node_mut(node).cpu_time += cpu_time;
    }

    pub(crate) fn new(
        executor: Arc<Executor>,
        assignment: TaskAssignment,
        read_plan: Arc<ReadPlan>,
        query_metrics: Option<MetricsHandle>,
    ) -> Arc<Self> {
        let query_state = executor.queries.open_state(assignment.query);
        let open_ticket = || executor.admission.open_ticket(assignment.query);
        let ticket = query_state.ticket.get_or_init(open_ticket).clone();
        Arc::new(Self {
            query_state,
            memory_pool: ticket.clone(),
            cpu_meter: executor.query_runtime.create_meter(ticket.clone()),
            executor,
            read_plan,
            report: Mutex::default(),
            assignment,
            ticket,
            lost_input: OnceLock::new(),
            split_filter: OnceLock::new(),
            query_metrics,
        })
    }

    /// Returns the context in which the task's plan runs.
    pub(crate) fn build_context(self: &Arc<Self>) -> Arc<TaskContext> {
        let base = self.executor.get_task_context();
        Arc::new(TaskContext::new(
            None,
            base.session_id(),
            base.session_config().clone().with_extension(self.clone()),
            // Only decoding looks up functions, which are hundreds.
            HashMap::new(),
            HashMap::new(),
            HashMap::new(),
            HashMap::new(),
            Arc::new(RuntimeEnv {
                memory_pool: self.memory_pool.clone(),
                ..RuntimeEnv::clone(&base.runtime_env())
            }),
        ))
    }

    /// Runs `acquisition`, which waits for a lock that the queries of this node share. Admission control
    /// meanwhile gives the priority of this query to the next one, so that it does not pause the holder.
    pub async fn wait_for_shared_lock<T>(&self, acquisition: impl Future<Output = T>) -> T {
        self.ticket.wait_for_shared_lock(acquisition).await
    }

    /// Runs `build`, which holds such a lock. The query keeps its priority while its other tasks wait for it.
    pub async fn run_shared_build<T>(&self, build: impl Future<Output = T>) -> T {
        self.ticket.run_shared_build(build).await
    }

    /// Runs `future` on the query threads as part of this task.
    pub(crate) async fn run_metered<T: Send + 'static>(
        &self,
        future: impl Future<Output = SqlResult<T>> + Send + 'static,
    ) -> SqlResult<T> {
        let task = self.executor.query_runtime.run_metered(self.cpu_meter.clone(), future);
        self.ticket.run_until_evicted(task).await
    }

    /// Runs the future that `start_task` returns as [`Self::run_metered`] does. If that lacks memory
    /// which other queries hold, starts it again once they have freed it. If the query's own operators
    /// held the memory, starts it again with their minimum. It also starts again after it has been
    /// preempted, unless it reads a stream.
    pub(crate) async fn run_restartable<T: Send + 'static, F>(
        &self,
        start_task: impl Fn() -> F,
    ) -> SqlResult<T>
    where
        F: Future<Output = SqlResult<T>> + Send + 'static,
    {
        let stream = (self.assignment.inputs.iter().flat_map(|input| &input.sources))
            .find(|source| matches!(source, Source::Streaming { .. }));
        let mut restart_count = 0;
        while restart_count < MAX_RESTART_COUNT && self.assignment.kind != TaskKind::Sink {
            let was_constrained = self.ticket.is_constrained();
            let task = self.run_metered(start_task());
            let result = match stream {
                Some(_) => Some(task.await),
                None => self.ticket.run_until_preempted(task).await,
            };
            let Some(result) = result else {
                self.record_restart();
                continue;
            };
            let lacks_memory =
                result.as_ref().is_err_and(|error| error.state == SqlState::OUT_OF_MEMORY);
            if !lacks_memory {
                return result;
            }
            match self.executor.admission.wait_for_memory(&self.ticket).await {
                Some(oldest) => restart_count += usize::from(oldest > self.get_query_id()),
                None if !was_constrained && self.ticket.constrain_operators() => {}
                None => return result,
            }
            if let Some(&Source::Streaming { attempt, .. }) = stream {
                // A stream can be read once, so the scheduler must start its producer again too.
                self.lost_input.get_or_init(|| attempt);
                return result;
            }
            self.record_restart();
        }
        self.run_metered(start_task()).await
    }

    fn record_restart(&self) {
        let mut report = self.report.lock();
        (report.output_row_count, report.output_byte_count) = (0, 0);
        report.get_node_mut(self.executor.get_node_id()).retry_count += 1;
    }

    pub(crate) fn find_input(&self, stage: StageIndex) -> SqlResult<&StageInput> {
        let input = self.assignment.inputs.iter().find(|input| input.stage == stage);
        input.ok_or_else(|| SqlError::internal(format!("the task has no input from stage {stage}")))
    }

    pub(crate) fn add_node_metrics(&self, nodes: impl IntoIterator<Item = (NodeId, NodeMetrics)>) {
        let mut report = self.report.lock();
        nodes.into_iter().for_each(|(node, metrics)| *report.get_node_mut(node) += metrics);
    }

    pub(crate) fn add_output(&self, row_count: usize, byte_count: usize) {
        let mut report = self.report.lock();
        report.output_row_count += row_count as u64;
        report.output_byte_count += byte_count as u64;
    }

    /// Returns what the attempt has used since the previous call.
    pub(crate) fn take_report(&self) -> TaskReport {
        let mut report = std::mem::take(&mut *self.report.lock());
        report.get_node_mut(self.executor.get_node_id()).cpu_time += self.cpu_meter.take_time();
        report
    }

    /// Returns what the scheduler should do about `error`, which ended the attempt.
    pub(crate) fn classify_error(&self, error: SqlError) -> AttemptFailure {
        if let Some(&input) = self.lost_input.get() {
            return AttemptFailure::InputLost(input);
        }
        match error.state {
            SqlState::DATA_UNAVAILABLE
            | SqlState::DATA_CORRUPTED
            | SqlState::IO_ERROR
            | SqlState::DISK_FULL
            | SqlState::PROTOCOL_VIOLATION
            | SqlState::ADMIN_SHUTDOWN => AttemptFailure::Refused(error),
            _ => AttemptFailure::Fatal(error),
        }
    }
}
