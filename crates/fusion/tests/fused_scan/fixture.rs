//! A cluster and in-memory tables with the same rows. The cluster runs the fused leaves of a plan,
//! and DataFusion runs everything else in this process.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use arrow::array::RecordBatch;
use arrow::util::display::array_value_to_string;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, TableReference};
use datafusion::datasource::MemTable;
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::execution::SessionState;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{Expr, LogicalPlan, TableScan, UserDefinedLogicalNode};
use datafusion::physical_plan::{ExecutionPlan, collect};
use datafusion::physical_planner::{DefaultPhysicalPlanner, ExtensionPlanner, PhysicalPlanner};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use futures::TryStreamExt;
use itertools::Itertools;
use rumordb_execution::{
    ExchangeReadExec, Executor, ExecutorOptions, Placement, Routing, Stage, StageGraph,
};
use rumordb_fusion::{
    FusedScanNode, FusionCodec, FusionOptions, PartialAggregates, PartialSummary, PlanningContext,
    SharingPolicy, count_dimension_requests, count_partial_aggregates, count_spilled_blocks,
    count_uncached_segments, fuse_plan, limit_dimension_cache, list_cached_values,
    list_view_values, start_dimension_cache, start_lookup_service, start_partial_aggregates,
    start_scan_sharing, summarize_partial_aggregates,
};
use rumordb_replication::ReadPlan;
use rumordb_replication::testing::TestCluster;
use rumordb_sql::{TableResolver, build_session_state, convert_error, plan_query, wrap_error};
use rumordb_storage::{StorageOptions, build_blocks};
use rumordb_types::array::build_array;
use rumordb_types::{Mutation, MutationBody, Operation, SqlResult, TableSchema, Value};

use crate::tables::Table;

const WORKER_COUNT: usize = 3;
/// The estimate of `prices`, which is too large to travel with a plan.
const PRICE_COUNT: f64 = 1e6;

/// How the rewrite is steered, through its options and its estimates.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    Plain,
    SendKeys,
    FetchRows,
    WithoutCombiner,
    /// Like `FetchRows`, with partial aggregates wherever they are valid.
    PartialAggregates,
}

/// The columns, and the sorted rows as text.
#[derive(Debug, PartialEq, Eq)]
pub struct Answer {
    columns: Vec<String>,
    pub rows: Vec<String>,
}

pub struct Fixture {
    pub cluster: TestCluster,
    pub runner: LeafRunner,
    executors: Vec<Arc<Executor>>,
    tables: HashMap<String, (Arc<TableSchema>, Arc<MemTable>)>,
}

/// Runs a leaf on the cluster while DataFusion plans it, and returns a scan of its rows.
#[derive(Clone)]
pub struct LeafRunner {
    pub executor: Arc<Executor>,
    pub read_plan: ReadPlan,
    /// The only partition of the fact table to scan.
    pub partition: Option<rumordb_types::PartitionId>,
    scanned_row_count: Arc<AtomicU64>,
}

impl LeafRunner {
    /// Returns the number of rows that leaves have read since the previous call.
    pub fn take_scanned_row_count(&self) -> u64 {
        self.scanned_row_count.swap(0, Relaxed)
    }
}

impl Fixture {
    /// Loads most rows as blocks, inserts the others singly, and deletes some.
    pub async fn start(node_count: u16, tables: Vec<Table>, memory_limit: usize) -> Self {
        Self::start_with_segments(node_count, tables, memory_limit, None).await
    }

    /// With `segment_row_count`, the tables get many final segments of about that size.
    pub async fn start_with_segments(
        node_count: u16,
        tables: Vec<Table>,
        memory_limit: usize,
        segment_row_count: Option<usize>,
    ) -> Self {
        let mut options = StorageOptions::default();
        options.segment_row_count = segment_row_count.unwrap_or(options.segment_row_count);
        let cluster = TestCluster::start_with_options(node_count, 3, options).await;
        let start_executor = |node| {
            let options = ExecutorOptions { memory_limit, ..ExecutorOptions::default() };
            let executor = Executor::start(node, options, vec![Arc::new(FusionCodec)]).unwrap();
            start_lookup_service(&executor);
            start_scan_sharing(&executor, SharingPolicy::Always);
            executor
        };
        let executors: Vec<_> = cluster.list_nodes().into_iter().map(start_executor).collect();
        let layout = cluster.get_node(0).get_network().get_layout();
        let (mut loads, mut changes, mut memory_tables) = (Vec::new(), Vec::new(), HashMap::new());
        for Table { schema, rows } in tables {
            let (loaded_rows, inserted_rows) = rows.split_at(rows.len() - rows.len() / 40);
            let block_row_count = segment_row_count
                .map_or(loaded_rows.len() / 3 + 1, |count| count * layout.partitions.len());
            for rows in loaded_rows.chunks(block_row_count) {
                let blocks = build_blocks(&schema, &[build_batch(&schema, rows)], &layout).unwrap();
                loads.push(Mutation { schema: schema.clone(), body: MutationBody::Blocks(blocks) });
            }
            let is_deleted = |index: usize| index % 17 == 16 && index < loaded_rows.len() / 3;
            let deleted_rows = rows.iter().enumerate().filter(|(index, _)| is_deleted(*index));
            let deletes = deleted_rows.map(|(_, row)| Operation::Delete {
                key: row[..schema.primary_key.len()].to_vec(),
            });
            let inserts = inserted_rows.iter().map(|row| Operation::Insert { row: row.clone() });
            changes.push(Mutation {
                schema: schema.clone(),
                body: MutationBody::Operations(deletes.chain(inserts).collect()),
            });
            let visible_rows = rows.iter().enumerate().filter(|(index, _)| !is_deleted(*index));
            let batch =
                build_batch(&schema, &visible_rows.map(|(_, row)| row.clone()).collect_vec());
            let memory_table = MemTable::try_new(batch.schema(), vec![vec![batch]]).unwrap();
            memory_tables.insert(schema.name.clone(), (schema, Arc::new(memory_table)));
        }
        let mutation_count = segment_row_count.map_or(loads.len(), |_| 1);
        for loads in loads.chunks(mutation_count) {
            cluster.commit_visibly(loads.to_vec()).await;
        }
        let token = cluster.commit_visibly(changes).await;
        let read_plan = cluster.get_node(0).choose_cut(&token).await.unwrap();
        let runner = LeafRunner {
            executor: executors[0].clone(),
            read_plan,
            partition: None,
            scanned_row_count: Arc::default(),
        };
        Self { cluster, runner, executors, tables: memory_tables }
    }

    pub fn enable_dimension_cache(&self) {
        self.executors.iter().for_each(start_dimension_cache);
        self.executors.iter().for_each(start_partial_aggregates);
    }

    /// Returns the number of partial aggregates of each node.
    pub fn count_partial_aggregates(&self) -> Vec<usize> {
        self.executors.iter().map(|executor| count_partial_aggregates(executor)).collect()
    }

    /// Describes the partial aggregates of each node.
    pub fn summarize_partial_aggregates(&self) -> Vec<Vec<PartialSummary>> {
        self.executors.iter().map(|executor| summarize_partial_aggregates(executor)).collect()
    }

    /// Returns whether the dimension cache or a view of any node has interned `text`.
    pub fn has_interned_text(&self, text: &str) -> bool {
        let results =
            self.executors.iter().flat_map(|one| [list_cached_values(one), list_view_values(one)]);
        results.flat_map(Result::unwrap).any(|values| {
            (0..values.len()).any(|index| array_value_to_string(&values, index).unwrap() == text)
        })
    }

    /// Returns the number of interned dimension columns of all views.
    pub fn count_view_columns(&self) -> usize {
        self.executors.iter().map(|executor| list_view_values(executor).unwrap().len()).sum()
    }

    /// Returns the size of the largest cache.
    pub fn limit_dimension_caches(&self, size_limit: usize) -> usize {
        let sizes =
            self.executors.iter().map(|executor| limit_dimension_cache(executor, size_limit));
        sizes.max().unwrap()
    }

    /// Returns the number of requests for rows of dimensions that `source` has answered.
    pub fn count_dimension_requests(&self, source: &str) -> u64 {
        let counts = self.executors.iter().flat_map(|executor| count_dimension_requests(executor));
        counts.filter(|(label, _)| *label == source).map(|(_, count)| count).sum()
    }

    pub fn count_spilled_blocks(&self) -> usize {
        self.executors.iter().map(|executor| count_spilled_blocks(executor)).sum()
    }

    pub fn count_uncached_segments(&self) -> usize {
        self.executors.iter().map(|executor| count_uncached_segments(executor).unwrap()).sum()
    }

    pub fn get_schema(&self, table_name: &str) -> Arc<TableSchema> {
        self.tables[table_name].0.clone()
    }

    /// Returns the description of each fused leaf of `sql`.
    pub fn describe_leaves(&self, sql: &str, mode: Mode) -> String {
        let mut descriptions = Vec::new();
        let describe_leaf = |plan: &LogicalPlan| {
            descriptions.extend(FusedScanNode::from_plan(plan).map(FusedScanNode::describe_scan));
            Ok(TreeNodeRecursion::Continue)
        };
        self.plan_sql(sql, mode).unwrap().apply(describe_leaf).unwrap();
        descriptions.join("\n")
    }

    pub async fn run_sql(&self, sql: &str, mode: Mode) -> SqlResult<Answer> {
        let plan = self.plan_sql(sql, mode).map_err(convert_error)?;
        let (schema, batches) = self.run_plan(plan).await.map_err(convert_error)?;
        let columns =
            schema.fields().iter().map(|field| format!("{} {}", field.name(), field.data_type()));
        let format_row = |batch: &RecordBatch, row| {
            let format_cell = |column: &arrow::array::ArrayRef| {
                if column.is_null(row) {
                    "NULL".into()
                } else {
                    array_value_to_string(column, row).unwrap()
                }
            };
            batch.columns().iter().map(format_cell).join("|")
        };
        let rows = batches
            .iter()
            .flat_map(|batch| (0..batch.num_rows()).map(|row| format_row(batch, row)));
        Ok(Answer { columns: columns.collect(), rows: rows.sorted().collect() })
    }

    async fn run_plan(
        &self,
        plan: LogicalPlan,
    ) -> Result<(arrow::datatypes::SchemaRef, Vec<RecordBatch>)> {
        let (session, runner) = (build_session(), Arc::new(self.runner.clone()));
        let planner = DefaultPhysicalPlanner::with_extension_planners(vec![runner]);
        let plan = planner.create_physical_plan(&plan, &session).await?;
        Ok((plan.schema(), collect(plan, session.task_ctx()).await?))
    }

    fn plan_sql(&self, sql: &str, mode: Mode) -> Result<LogicalPlan> {
        let session = build_session();
        let statement = Parser::parse_sql(&PostgreSqlDialect {}, sql).unwrap().remove(0);
        let plan =
            session.optimize(&plan_query(&session, statement, self).map_err(wrap_error)?.plan)?;
        let options = FusionOptions {
            partition_count: self.runner.read_plan.replicas.len(),
            is_combiner_enabled: mode != Mode::WithoutCombiner,
            is_semi_join_forced: !matches!(mode, Mode::FetchRows | Mode::PartialAggregates),
            partial_aggregates: match mode {
                Mode::PartialAggregates => PartialAggregates::Always,
                _ => PartialAggregates::Off,
            },
            max_task_bytes: 1e9,
        };
        if mode == Mode::Plain { Ok(plan) } else { fuse_plan(plan, self, options) }
    }
}

impl TableResolver for Fixture {
    fn resolve_table(&self, name: &TableReference) -> SqlResult<Arc<dyn TableProvider>> {
        Ok(self.tables[name.table()].1.clone())
    }
}

/// The estimates make `sales` much larger than any other table, and its keys many.
impl PlanningContext for Fixture {
    fn get_table_schema(&self, scan: &TableScan) -> Option<Arc<TableSchema>> {
        Some(self.tables.get(scan.table_name.table())?.0.clone())
    }

    fn needs_combiner(&self, _: &datafusion::logical_expr::Aggregate) -> bool {
        true
    }

    fn run_subquery(&self, plan: LogicalPlan) -> Result<Vec<RecordBatch>> {
        let runtime = tokio::runtime::Handle::current();
        Ok(tokio::task::block_in_place(|| runtime.block_on(self.run_plan(plan)))?.1)
    }

    fn estimate_row_count(&self, plan: &LogicalPlan) -> f64 {
        let reads_table = |name| {
            let is_scan = |plan: &LogicalPlan| {
                Ok(matches!(plan, LogicalPlan::TableScan(scan) if scan.table_name.table() == name))
            };
            plan.exists(is_scan).unwrap()
        };
        [("sales", 1e9), ("prices", PRICE_COUNT)]
            .into_iter()
            .find(|(name, _)| reads_table(*name))
            .map_or(10.0, |table| table.1)
    }

    fn estimate_distinct_count(&self, plan: &LogicalPlan, _: &Expr) -> f64 {
        if self.estimate_row_count(plan) == PRICE_COUNT { PRICE_COUNT / 3.0 } else { 20_000.0 }
    }

    fn estimate_value_bytes(&self, _: &LogicalPlan, _: &Expr) -> f64 {
        8.0
    }

    /// Distinct values are divided by value, except those of `item_id`, which are divided by hash.
    fn estimate_value_span(&self, _: &LogicalPlan, expression: &Expr) -> Option<f64> {
        expression.try_as_col().is_none_or(|column| column.name != "item_id").then_some(30_000.0)
    }

    fn has_stored_dictionary(&self, _: &TableSchema, _: usize) -> bool {
        false
    }

    fn estimate_stored_values(&self, _: &TableSchema, _: usize) -> (f64, f64) {
        (10.0, 8.0)
    }

    fn estimate_top_row_count(&self, _: &LogicalPlan, _: &Expr) -> f64 {
        3.0
    }

    fn estimate_rows_per_value(&self, _: &TableSchema, _: usize) -> f64 {
        100.0
    }
}

#[async_trait::async_trait]
impl ExtensionPlanner for LeafRunner {
    async fn plan_extension(
        &self,
        _: &dyn PhysicalPlanner,
        node: &dyn UserDefinedLogicalNode,
        _: &[&LogicalPlan],
        _: &[Arc<dyn ExecutionPlan>],
        _: &dyn Session,
        _: &PhysicalPlanningContext,
    ) -> Result<Option<Arc<dyn ExecutionPlan>>> {
        let leaf = node.as_any().downcast_ref::<FusedScanNode>().unwrap();
        let plan = leaf.build_physical_plan(WORKER_COUNT)?;
        let schema = plan.schema();
        let (table_names, partitions) =
            (vec![leaf.get_table().name.clone()], self.partition.map(|partition| vec![partition]));
        let build_stage = |plan, placement| Stage {
            plan,
            placement,
            routing: Routing::Gather,
            key_outputs: Vec::new(),
            combiner: None,
            description: String::new(),
        };
        let stages = vec![
            build_stage(
                plan,
                Placement::Partitions {
                    table_names,
                    partitions,
                    prefers_nearest: false,
                    merges_partitions: false,
                },
            ),
            build_stage(
                Arc::new(ExchangeReadExec::new(0, schema.clone(), 1)),
                Placement::Coordinator,
            ),
        ];
        let rows = self.executor.execute(StageGraph { stages }, self.read_plan.clone());
        let rows = rows.map_err(wrap_error)?;
        let metrics = rows.get_metrics_handle();
        let batches = rows.try_collect().await.map_err(wrap_error)?;
        for node in metrics.get_metrics().sum_by_node().values() {
            self.scanned_row_count.fetch_add(node.rows_scanned, Relaxed);
        }
        Ok(Some(MemorySourceConfig::try_new_exec(&[batches], schema, None)?))
    }
}

fn build_session() -> SessionState {
    let mut session = build_session_state();
    session.config_mut().options_mut().execution.target_partitions = 1;
    session
}

fn build_batch(schema: &TableSchema, rows: &[Vec<Value>]) -> RecordBatch {
    let columns = schema.columns.iter().enumerate();
    let arrays = columns.map(|(index, column)| {
        build_array(column.column_type, rows.iter().map(|row| &row[index])).unwrap()
    });
    RecordBatch::try_new(schema.to_arrow(), arrays.collect()).unwrap()
}
