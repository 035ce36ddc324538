//! The steps from a logical plan to a stage graph.
//!
//! Planning blocks its thread. It can run subqueries, at the cut of the query, whose results then
//! become constants of the plan: that keeps their state out of the stages, and lets a scan prune by
//! them.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use datafusion::common::{Result, not_impl_err};
use datafusion::execution::SessionState;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::logical_expr::{LogicalPlan, TableScan};
use datafusion::physical_plan::ExecutionPlan;
use futures::future::join_all;
use futures::{FutureExt, TryStreamExt};
use rumordb_execution::{Executor, MetricsHandle, Placement, Routing, Stage, StageGraph};
use rumordb_replication::ReadPlan;
use rumordb_sql::{
    break_ties, build_session_state, is_barrier, stabilize_shared_plans, wrap_error,
};
use rumordb_types::{SqlError, SqlState, TableId, TableSchema};
use tokio_util::sync::CancellationToken;

use crate::QueryRequest;
use crate::distribute::{Coordinator, PlanningEnvironment, Thresholds, distribute_plan};
use crate::estimate::{Estimate, StatisticsCache, TableEstimates, estimate_plan, estimate_scan};
use crate::plan_cache::PlanCache;
use crate::rewrite::{
    evaluate_scalar_subqueries, materialize_plan, materialize_recursion_inputs,
    materialize_shared_groups, remove_needless_distincts, rewrite_plan, separate_distinct_counts,
};
use crate::stored_table::{contains_node, find_table_schema, reads_stored_table};
use crate::work_table::plan_with_work_table_copies;

/// How long planning waits for the local replicas to receive the first rows of a table.
const STATISTICS_TIMEOUT: Duration = Duration::from_secs(1);

/// The result of planning.
pub(crate) struct PlannedStages {
    pub graph: StageGraph,
    /// The graphs that ran during planning, in order.
    pub subqueries: Vec<(StageGraph, MetricsHandle)>,
    /// The duration of planning, including `subqueries`.
    pub planning_time: Duration,
    /// Whether the optimized plan has come from the [`PlanCache`].
    pub is_cached: bool,
    /// Whether the query reads a view that hides rows from its reader.
    pub has_barrier: bool,
    /// Whether [`QueryRequest::min_deferred_bytes`] keeps it from starting.
    pub is_deferred: bool,
}

/// Plans one query.
pub(crate) struct QueryPlanner {
    executor: Arc<Executor>,
    statistics: Arc<StatisticsCache>,
    thresholds: Thresholds,
    request: QueryRequest,
    read_plan: ReadPlan,
    cancellation: CancellationToken,
    session: SessionState,
    table_estimates: RefCell<HashMap<TableId, Arc<Estimate>>>,
    scan_estimates: RefCell<Vec<(TableScan, Estimate)>>,
    subqueries: RefCell<Vec<(StageGraph, MetricsHandle)>>,
    subquery_memory: MemoryReservation,
}

impl QueryPlanner {
    pub fn new(
        executor: Arc<Executor>,
        statistics: Arc<StatisticsCache>,
        thresholds: Thresholds,
        request: QueryRequest,
        read_plan: ReadPlan,
        cancellation: CancellationToken,
    ) -> Self {
        let mut session = build_session_state();
        // The setting applies only to the plans without stored tables, which are small.
        session.config_mut().options_mut().execution.target_partitions = 1;
        session.mark_start_execution();
        if request.start_time.is_some() {
            session.execution_props_mut().query_execution_start_time = request.start_time;
        }
        let subquery_memory =
            MemoryConsumer::new("subquery results").register(executor.get_memory_pool());
        Self {
            executor,
            statistics,
            thresholds,
            request,
            read_plan,
            cancellation,
            session,
            table_estimates: RefCell::default(),
            scan_estimates: RefCell::default(),
            subqueries: RefCell::default(),
            subquery_memory,
        }
    }

    /// Returns the stages of `plan`, which is not yet analyzed.
    pub fn plan_query(self, plan: LogicalPlan, cache: &PlanCache) -> Result<PlannedStages> {
        let start_time = Instant::now();
        let has_barrier = contains_node(&plan, is_barrier);
        self.await_statistics(&plan)?;
        let run_plan = |plan| self.run_graph(self.build_graph(self.remove_subqueries(plan)?)?);
        let refuse_plan = |_| not_impl_err!("a template with the rows of a subquery");
        let (plan, is_cached) = cache.optimize_plan(
            plan,
            self.request.settings,
            |plan| self.optimize_bound_plan(plan, &run_plan),
            |shape| self.optimize_bound_plan(shape, &refuse_plan),
        )?;
        let is_large = (self.request.min_deferred_bytes)
            .is_some_and(|size| estimate_plan(&plan, &self).get_byte_count() >= size as f64);
        let graph = self.distribute_optimized_plan(plan)?;
        let is_deferred = is_large && graph.accepts_sink();
        let (subqueries, planning_time) = (self.subqueries.into_inner(), start_time.elapsed());
        Ok(PlannedStages { graph, subqueries, planning_time, is_cached, has_barrier, is_deferred })
    }

    /// Lets the local replicas, which supply the statistics, reach the cut if a table of a join seems
    /// empty. Otherwise a join right after a table's first insert would hash the larger of its inputs.
    fn await_statistics(&self, plan: &LogicalPlan) -> Result<()> {
        let (replication, node) =
            (self.executor.get_replication(), self.executor.get_network().get_node_id());
        let ReadPlan { cut, layout, avoided_nodes, deadline, .. } = &self.read_plan;
        let partitions = layout.list_node_partitions(node).map(|partition| partition.id);
        let is_behind = |&id: &_| {
            self.read_plan.get_replicas(id).contains(&node)
                && !replication.get_storage().get_vector(id).covers(&cut.vector)
        };
        let partitions = Vec::from_iter(partitions.filter(is_behind));
        let seems_empty = |node: &LogicalPlan| {
            matches!(node, LogicalPlan::TableScan(scan) if find_table_schema(scan)
                .is_some_and(|table| self.statistics.estimate_table(&table).row_count <= 1.0))
        };
        if partitions.is_empty()
            || avoided_nodes.contains(&node)
            || !contains_node(plan, |node| matches!(node, LogicalPlan::Join(_)))
            || !contains_node(plan, seems_empty)
        {
            return Ok(());
        }
        let timeout = deadline.limit_timeout(STATISTICS_TIMEOUT);
        let waits =
            partitions.into_iter().map(|id| replication.wait_for_cut(id, &cut.vector, timeout));
        // After a failure the plan is worse, but still correct.
        self.wait_for(join_all(waits).map(|_| Ok(())))
    }

    /// Analyzes and optimizes `plan`. `run_plan` returns the rows of a part that must run only once.
    fn optimize_bound_plan(
        &self,
        plan: LogicalPlan,
        run_plan: &dyn Fn(LogicalPlan) -> Result<Vec<RecordBatch>>,
    ) -> Result<LogicalPlan> {
        let options = self.session.config_options();
        let plan = break_ties(plan, &self.session)?;
        let plan = self.session.analyzer().execute_and_check(plan, options, |_, _| {})?;
        let plan = stabilize_shared_plans(plan, &|shared| materialize_plan(shared, &run_plan))?;
        let plan = materialize_shared_groups(plan, self, &run_plan)?;
        optimize_plan(self.remove_subqueries(plan)?, &self.build_environment())
    }

    fn remove_subqueries(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        if !reads_stored_table(&plan) {
            return Ok(plan);
        }
        evaluate_scalar_subqueries(plan, &|subquery| self.run_graph(self.build_graph(subquery)?))
    }

    /// Optimizes and distributes the analyzed `plan`.
    fn build_graph(&self, plan: LogicalPlan) -> Result<StageGraph> {
        self.distribute_optimized_plan(optimize_plan(plan, &self.build_environment())?)
    }

    fn distribute_optimized_plan(&self, plan: LogicalPlan) -> Result<StageGraph> {
        if !reads_stored_table(&plan) {
            let (placement, routing) = (Placement::Coordinator, Routing::Gather);
            let stage = Stage {
                plan: self.plan_locally(&plan)?,
                placement,
                routing,
                key_outputs: Vec::new(),
                combiner: None,
                description: String::new(),
            };
            return Ok(StageGraph { stages: vec![stage] });
        }
        let plan = materialize_recursion_inputs(plan, &|input| {
            self.run_graph(self.distribute_optimized_plan(input)?)
        })?;
        let environment = self.build_environment();
        distribute_plan(&rewrite_plan(plan, &environment)?, &environment)
    }

    fn build_environment(&self) -> PlanningEnvironment<'_> {
        PlanningEnvironment {
            session: &self.session,
            layout: &self.read_plan.layout,
            region_count: self.read_plan.layout.group_partitions_by_region().len(),
            node: self.executor.get_network().get_node_id(),
            read_plan: &self.read_plan,
            tables: self,
            uncommitted: &self.request.uncommitted,
            settings: self.request.settings,
            thresholds: self.thresholds,
            thread_count: self.executor.get_thread_count(),
            has_backlog: self
                .read_plan
                .avoided_nodes
                .contains(&self.executor.get_network().get_node_id()),
            coordinator: self,
        }
    }

    /// Runs `graph` at the cut of the query, and returns all its rows.
    fn run_graph(&self, graph: StageGraph) -> Result<Vec<RecordBatch>> {
        let rows = self
            .executor
            .execute_in_share(graph.clone(), self.read_plan.clone(), self.request.share)
            .map_err(wrap_error)?;
        self.subqueries.borrow_mut().push((graph, rows.get_metrics_handle()));
        let reserve_memory = async |batch: RecordBatch| {
            self.subquery_memory.try_grow(batch.get_array_memory_size())?;
            Ok(batch)
        };
        self.wait_for(rows.map_err(wrap_error).and_then(reserve_memory).try_collect())
    }

    /// Blocks until `future` is ready or the query is cancelled.
    fn wait_for<T>(&self, future: impl Future<Output = Result<T>>) -> Result<T> {
        let result =
            self.executor.get_runtime().block_on(self.cancellation.run_until_cancelled(future));
        result.ok_or_else(|| {
            wrap_error(SqlError::new(SqlState::QUERY_CANCELED, "the query was cancelled"))
        })?
    }
}

/// Applies DataFusion's optimizer to the analyzed `plan`, after the rewrites that must precede it.
pub(crate) fn optimize_plan(
    plan: LogicalPlan,
    environment: &PlanningEnvironment,
) -> Result<LogicalPlan> {
    let plan = separate_distinct_counts(remove_needless_distincts(plan)?, environment)?;
    environment.session.optimizer().optimize(plan, environment.session, |_, _| {})
}

impl Coordinator for QueryPlanner {
    fn run_plan(&self, plan: LogicalPlan) -> Result<Vec<RecordBatch>> {
        self.run_graph(distribute_plan(&plan, &self.build_environment())?)
    }

    fn plan_locally(&self, plan: &LogicalPlan) -> Result<Arc<dyn ExecutionPlan>> {
        plan_with_work_table_copies(plan, |plan| {
            self.wait_for(self.session.query_planner().create_physical_plan(plan, &self.session))
        })
    }
}

/// Reads the statistics of each table once, so that all steps of planning see the same ones.
impl TableEstimates for QueryPlanner {
    fn estimate_table(&self, table: &TableSchema) -> Arc<Estimate> {
        let mut estimates = self.table_estimates.borrow_mut();
        estimates.entry(table.id).or_insert_with(|| self.statistics.estimate_table(table)).clone()
    }

    fn sample_segments(&self, table: &TableSchema) -> Vec<Arc<rumordb_segment::Segment>> {
        self.statistics.sample_segments(table)
    }

    /// The rewrites estimate each scan hundreds of times.
    fn estimate_scan(&self, scan: &TableScan) -> Estimate {
        let mut estimates = self.scan_estimates.borrow_mut();
        let is_equal = |(other, _): &(TableScan, _)| {
            Arc::ptr_eq(&other.source, &scan.source)
                && other.projection == scan.projection
                && other.filters == scan.filters
        };
        let index = estimates.iter().rposition(is_equal).unwrap_or_else(|| {
            estimates.push((scan.clone(), estimate_scan(scan, self)));
            estimates.len() - 1
        });
        estimates[index].1.clone()
    }
}
