//! The entry point: plans a query and runs it at one cut.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use chrono::{DateTime, Utc};
use datafusion::execution::SendableRecordBatchStream;
use datafusion::logical_expr::LogicalPlan;
use futures::{FutureExt, TryStreamExt};
use rumordb_execution::{
    Executor, ExecutorOptions, ResourceShare, StageGraph, TableOverlay, wrap_stream,
};
use rumordb_fusion::{
    FusionCodec, SharingPolicy, delegate_scan, start_delegate_service, start_dimension_cache,
    start_lookup_service, start_partial_aggregates, start_scan_sharing,
};
use rumordb_replication::{CutCompleteness, ReadDeadline, ReadPlan, Replication};
use rumordb_sql::{convert_error, run_cancellable};
use rumordb_types::{Cut, SqlError, SqlResult, TableId};
use tokio_util::sync::CancellationToken;

use crate::distribute::Thresholds;
use crate::estimate::StatisticsCache;
use crate::explain::build_explanation;
use crate::plan_cache::PlanCache;
use crate::planning::{PlannedStages, QueryPlanner};
use crate::stored_table::reads_stored_table;
use crate::{QuerySettings, QueryUsage};

/// Plans and runs the queries that this node coordinates.
pub struct QueryEngine {
    executor: Arc<Executor>,
    statistics: Arc<StatisticsCache>,
    plan_cache: Arc<PlanCache>,
    thresholds: Thresholds,
}

/// The session state that a query depends on.
#[derive(Clone, Debug, Default)]
pub struct QueryRequest {
    /// The cut of the query includes this one.
    pub token: Cut,
    /// Whether the query reads exactly `token`, as the later queries of a transaction do.
    pub is_cut_fixed: bool,
    /// The planner settings of the session.
    pub settings: QuerySettings,
    /// The value of `now()`, or `None` for the present.
    pub start_time: Option<DateTime<Utc>>,
    /// The writes of the open transaction.
    pub uncommitted: HashMap<TableId, Arc<TableOverlay>>,
    /// When the query stops waiting for unavailable data.
    pub deadline: ReadDeadline,
    /// Whether this node runs only the scans that no other can, because its disk has failed an attempt.
    pub avoids_own_node: bool,
    /// The share of the session's role.
    pub share: ResourceShare,
    /// The estimated size of the result from which a query that accepts a sink is only planned.
    pub min_deferred_bytes: Option<usize>,
}

/// A running query. Dropping `stream` cancels it on every node.
pub struct QueryOutput {
    /// The result, with the column types of the logical plan. `rumordb_sql::convert_error`
    /// converts its errors. `EXPLAIN` returns one text column with a row per line.
    pub stream: SendableRecordBatchStream,
    /// The cut that the query reads, or `None` if it reads no stored table.
    pub cut: Option<Cut>,
    /// The text of each `NOTICE` for the client.
    pub notices: Vec<String>,
    /// How far `cut` has the writes of all nodes, unless the request has fixed it.
    pub completeness: CutCompleteness,
    /// The work of each node, complete once `stream` has ended.
    pub usage: QueryUsage,
    /// The query if it has not started, by [`QueryRequest::min_deferred_bytes`]. `stream` is then empty.
    pub deferred: Option<DeferredQuery>,
}

/// A query for [`QueryEngine::execute_deferred_query`].
pub struct DeferredQuery {
    graph: StageGraph,
    read_plan: ReadPlan,
    share: ResourceShare,
}

impl QueryEngine {
    /// Starts the executor of this node. Call it inside the network runtime.
    pub fn start(replication: Arc<Replication>, options: ExecutorOptions) -> SqlResult<Arc<Self>> {
        let thresholds = Thresholds::new(options.memory_limit);
        Self::start_with_thresholds(replication, options, thresholds)
    }

    /// Starts the executor as [`Self::start`] does. Small `thresholds` make tests on small tables
    /// use the plans of large ones.
    pub fn start_with_thresholds(
        replication: Arc<Replication>,
        options: ExecutorOptions,
        thresholds: Thresholds,
    ) -> SqlResult<Arc<Self>> {
        let statistics = Arc::new(StatisticsCache::new(replication.clone()));
        let executor = Executor::start(replication, options, vec![Arc::new(FusionCodec)])?;
        start_lookup_service(&executor);
        start_dimension_cache(&executor);
        start_partial_aggregates(&executor);
        start_delegate_service(&executor);
        start_scan_sharing(&executor, SharingPolicy::Adaptive);
        Ok(Arc::new(Self { executor, statistics, plan_cache: PlanCache::new().into(), thresholds }))
    }

    /// Starts `plan`, which is not yet optimized and may be an `Explain` or an `Analyze`.
    ///
    /// It scans a [`crate::StoredTable`] on the nodes that store it, and any other table provider
    /// on this node. A plan without stored tables waits for no cut and no other node.
    pub async fn execute_plan(
        &self,
        plan: LogicalPlan,
        request: QueryRequest,
    ) -> SqlResult<QueryOutput> {
        let has_cut = reads_stored_table(&plan);
        let mut read_plan = match has_cut {
            true => self.choose_read_plan(&request).await?,
            false => {
                ReadPlan { layout: self.executor.get_network().get_layout(), ..ReadPlan::default() }
            }
        };
        let query = match &plan {
            LogicalPlan::Explain(explain) => LogicalPlan::clone(&explain.plan),
            LogicalPlan::Analyze(analyze) => LogicalPlan::clone(&analyze.input),
            _ => plan.clone(),
        };
        let share = request.share;
        let accepts_later_cut =
            !request.is_cut_fixed && !request.avoids_own_node && request.uncommitted.is_empty();
        let mut stages = self.plan_stages(query, request, read_plan.clone()).await?;
        let mut metrics: Vec<_> =
            stages.subqueries.iter().map(|subquery| subquery.1.clone()).collect();
        if accepts_later_cut
            && stages.subqueries.is_empty()
            && !stages.is_deferred
            && !matches!(plan, LogicalPlan::Explain(_) | LogicalPlan::Analyze(_))
            && let Some(delegated) =
                delegate_scan(&self.executor, &stages.graph, &read_plan, share).boxed().await
        {
            (stages.graph, read_plan.cut) = (delegated.graph, delegated.cut);
            metrics.push(delegated.metrics);
        }
        let (cut, notices) = (has_cut.then(|| read_plan.cut.clone()), read_plan.notices.clone());
        let (layout, completeness) = (read_plan.layout.clone(), read_plan.completeness);
        let mut deferred = None;
        let stream = if matches!(plan, LogicalPlan::Explain(_)) {
            build_explanation(&stages, None, &layout)?
        } else if stages.is_deferred {
            deferred = Some(DeferredQuery { graph: stages.graph, read_plan, share });
            wrap_stream(plan.schema().inner().clone(), futures::stream::empty())
        } else {
            let mut rows =
                self.executor.execute_in_share(stages.graph.clone(), read_plan, share)?;
            metrics.push(rows.get_metrics_handle());
            if matches!(plan, LogicalPlan::Analyze(_)) {
                while rows.try_next().await?.is_some() {}
                build_explanation(&stages, metrics.last(), &layout)?
            } else {
                wrap_stream(rows.get_schema(), rows)
            }
        };
        Ok(QueryOutput {
            stream,
            cut,
            notices,
            completeness,
            usage: QueryUsage::new(&layout, metrics),
            deferred,
        })
    }

    /// Starts `query`. With a `sink_request`, its nodes pass their rows to their sinks.
    pub fn execute_deferred_query(
        &self,
        DeferredQuery { mut graph, read_plan, share }: DeferredQuery,
        sink_request: Option<Bytes>,
    ) -> SqlResult<(SendableRecordBatchStream, QueryUsage)> {
        if let Some(request) = sink_request {
            graph.attach_sink(request);
        }
        let layout = read_plan.layout.clone();
        let rows = self.executor.execute_in_share(graph, read_plan, share)?;
        let usage = QueryUsage::new(&layout, vec![rows.get_metrics_handle()]);
        Ok((wrap_stream(rows.get_schema(), rows), usage))
    }

    /// Plans `plan`, and returns the tables of each of its scans that qualify for partial aggregates.
    pub async fn list_aggregated_scans(
        &self,
        plan: LogicalPlan,
        request: QueryRequest,
    ) -> SqlResult<Vec<Vec<TableId>>> {
        let read_plan = self.choose_read_plan(&request).await?;
        let planned = self.plan_stages(plan, request, read_plan).await?;
        let graphs = planned.subqueries.iter().map(|subquery| &subquery.0).chain([&planned.graph]);
        let mut operators: Vec<_> =
            graphs.flat_map(|graph| &graph.stages).map(|stage| &stage.plan).collect();
        let mut scans = Vec::new();
        while let Some(operator) = operators.pop() {
            scans.extend(rumordb_fusion::list_aggregated_tables(operator.as_ref()));
            operators.extend(operator.children());
        }
        Ok(scans)
    }

    /// Returns the executor, which also reads rows by primary key.
    pub fn get_executor(&self) -> &Arc<Executor> {
        &self.executor
    }

    async fn choose_read_plan(&self, request: &QueryRequest) -> SqlResult<ReadPlan> {
        let mut read_plan = self
            .executor
            .get_replication()
            .choose_cut_by_deadline(&request.token, request.deadline)
            .await?;
        if request.is_cut_fixed {
            // A replica that covers the chosen cut covers the token, which that cut includes.
            read_plan.cut = request.token.clone();
        }
        if request.avoids_own_node {
            read_plan.avoided_nodes.insert(self.executor.get_network().get_node_id());
        }
        Ok(ReadPlan { deadline: request.deadline, ..read_plan })
    }

    /// Plans on a thread of its own, so that planning delays neither commits nor running tasks.
    async fn plan_stages(
        &self,
        plan: LogicalPlan,
        request: QueryRequest,
        read_plan: ReadPlan,
    ) -> SqlResult<PlannedStages> {
        let cancellation = CancellationToken::new();
        let _cancel_on_drop = cancellation.clone().drop_guard();
        let (executor, statistics) = (self.executor.clone(), self.statistics.clone());
        let (thresholds, plan_cache) = (self.thresholds, self.plan_cache.clone());
        let planning = self.executor.get_short_query_runtime().spawn_blocking(move || {
            run_cancellable(cancellation.clone(), || {
                QueryPlanner::new(
                    executor,
                    statistics,
                    thresholds,
                    request,
                    read_plan,
                    cancellation,
                )
                .plan_query(plan, &plan_cache)
            })
        });
        let result = planning
            .await
            .map_err(|error| SqlError::internal(format!("planning failed: {error}")))?;
        result.map_err(convert_error)
    }
}
