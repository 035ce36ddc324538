//! A cluster with executors and one loaded table, and builders of plans.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use datafusion::common::DFSchema;
use datafusion::physical_plan::{ExecutionPlan, PhysicalExpr};
use datafusion::prelude::Expr;
use futures::TryStreamExt;
use itertools::Itertools;
use rumordb_execution::*;
use rumordb_replication::ReadPlan;
use rumordb_replication::testing::TestCluster;
use rumordb_storage::build_blocks;
use rumordb_types::array::{build_array, read_value};
use rumordb_types::*;

use crate::gate::{Gate, GateCodec};

pub type Plan = Arc<dyn ExecutionPlan>;
pub type Row = Vec<Value>;

pub const THREAD_COUNT: usize = 2;
pub const HOT_ITEM: i64 = 7;
pub const ID: usize = 0;
pub const ITEM: usize = 1;
pub const NOTE: usize = 2;

pub struct Fixture {
    pub cluster: TestCluster,
    pub executors: Vec<Arc<Executor>>,
    pub gates: Vec<Arc<Gate>>,
    pub table: Arc<TableSchema>,
    /// The table's rows by id.
    pub rows: BTreeMap<i64, Row>,
    pub token: Cut,
    _spill_directory: tempfile::TempDir,
}

impl Fixture {
    pub async fn start(node_count: u16, row_count: i64) -> Self {
        Self::start_with_memory(node_count, row_count, 1 << 30, false).await
    }

    pub async fn start_with_memory(
        node_count: u16,
        row_count: i64,
        memory_limit: usize,
        can_spill: bool,
    ) -> Self {
        Self::start_in_regions(node_count, 3, row_count, memory_limit, can_spill).await
    }

    /// Node `index` is in region `index % region_count`.
    pub async fn start_in_regions(
        node_count: u16,
        region_count: u16,
        row_count: i64,
        memory_limit: usize,
        can_spill: bool,
    ) -> Self {
        let cluster = TestCluster::start(node_count, region_count).await;
        let spill_directory = tempfile::tempdir().unwrap();
        let gates = (0..node_count).map(|_| Arc::<Gate>::default()).collect_vec();
        let start_executor = |(index, gate): (usize, &Arc<Gate>)| {
            let spill_directory = can_spill.then(|| spill_directory.path().join(index.to_string()));
            let options = ExecutorOptions {
                query_thread_count: THREAD_COUNT,
                memory_limit,
                spill_directory,
                process_memory: None,
            };
            Executor::start(
                cluster.get_node(index).clone(),
                options,
                vec![Arc::new(GateCodec(gate.clone()))],
            )
            .unwrap()
        };
        let executors = gates.iter().enumerate().map(start_executor).collect();
        let (table, rows) = (
            build_table(100, Distribution::Hash(vec![ID])),
            (0..row_count).map(|id| (id, build_row(id))).collect(),
        );
        let mut fixture = Self {
            cluster,
            executors,
            gates,
            table,
            rows,
            token: Cut::default(),
            _spill_directory: spill_directory,
        };
        fixture.load_rows(&fixture.table.clone()).await;
        fixture
    }

    /// Stores [`Self::rows`] in `table`.
    pub async fn load_rows(&mut self, table: &Arc<TableSchema>) {
        let columns = table.columns.iter().enumerate().map(|(index, column)| {
            build_array(column.column_type, self.rows.values().map(|row| &row[index])).unwrap()
        });
        let batch = RecordBatch::try_new(table.to_arrow(), columns.collect()).unwrap();
        let blocks = build_blocks(table, &[batch], &self.get_layout()).unwrap();
        self.commit_writes(table, MutationBody::Blocks(blocks)).await;
    }

    pub async fn commit_writes(&mut self, table: &Arc<TableSchema>, body: MutationBody) {
        self.token.join(
            &self.cluster.commit_visibly(vec![Mutation { schema: table.clone(), body }]).await,
        );
    }

    pub fn get_layout(&self) -> Arc<Layout> {
        self.executors[0].get_network().get_layout()
    }

    /// Returns a plan that lists every replica, so that the executor has to discover failures.
    pub fn build_read_plan(&self) -> ReadPlan {
        let replicas = self
            .get_layout()
            .partitions
            .iter()
            .map(|partition| partition.replicas.clone())
            .collect();
        ReadPlan {
            cut: self.token.clone(),
            layout: self.get_layout(),
            replicas,
            ..ReadPlan::default()
        }
    }

    pub fn build_scan(&self, projection: &[usize]) -> Plan {
        Arc::new(
            TableScanExec::try_new(self.table.clone(), projection.to_vec(), vec![], THREAD_COUNT)
                .unwrap(),
        )
    }

    /// Starts `stages` at node 0, followed by a stage that reads the last of them.
    pub fn start_query(&self, stages: Vec<Stage>) -> SqlResult<ResultStream> {
        self.start_query_with_plan(stages, self.build_read_plan())
    }

    pub fn start_query_with_plan(
        &self,
        mut stages: Vec<Stage>,
        read_plan: ReadPlan,
    ) -> SqlResult<ResultStream> {
        stages.push(build_stage(
            build_reader(&stages, stages.len() - 1, 1),
            Placement::Coordinator,
            Routing::Gather,
        ));
        self.executors[0].execute(StageGraph { stages }, read_plan)
    }

    /// Returns the sorted rows of [`Self::start_query`].
    pub async fn run_query(&self, stages: Vec<Stage>) -> SqlResult<(Vec<Row>, QueryMetrics)> {
        collect_sorted_rows(self.start_query(stages)?).await
    }

    pub fn list_rows(&self, projection: &[usize]) -> Vec<Row> {
        self.rows
            .values()
            .map(|row| projection.iter().map(|&column| row[column].clone()).collect())
            .sorted()
            .collect()
    }

    /// Waits until no node holds state or memory of any query.
    pub async fn wait_until_released(&self) {
        let is_released = |executor: &Arc<Executor>| {
            executor.count_queries() == 0 && executor.get_memory_pool().reserved() == 0
        };
        wait_until(|| self.executors.iter().all(is_released)).await;
    }
}

pub fn build_table(id: u64, distribution: Distribution) -> Arc<TableSchema> {
    let types =
        [("id", ColumnType::BigInt), ("item", ColumnType::BigInt), ("note", ColumnType::Text)];
    let columns =
        types.into_iter().enumerate().map(|(index, (name, column_type))| ColumnDefinition {
            id: ColumnId(index as u64),
            name: name.into(),
            column_type,
            is_nullable: index != ID,
            is_hidden: false,
            missing_value: Value::Null,
        });
    Arc::new(TableSchema {
        id: TableId(id),
        name: "sales".into(),
        columns: columns.collect(),
        primary_key: vec![ID],
        distribution,
    })
}

/// A third of the items are [`HOT_ITEM`] and some are NULL. The others are ids. Notes do not compress.
pub fn build_row(id: i64) -> Row {
    let item = match id {
        _ if id % 3 == 0 => Value::Integer(HOT_ITEM),
        _ if id % 50 == 1 => Value::Null,
        _ => Value::Integer(id / 2),
    };
    let note =
        (0..4).map(|part| format!("{:08x}", hash::hash_integer(id * 4 + part) >> 32)).join("");
    vec![Value::Integer(id), item, Value::Text(note)]
}

pub fn build_stage(plan: Plan, placement: Placement, routing: Routing) -> Stage {
    Stage {
        plan,
        placement,
        routing,
        key_outputs: Vec::new(),
        combiner: None,
        description: String::new(),
    }
}

pub fn build_partition_stage(plan: Plan, routing: Routing) -> Stage {
    let placement = Placement::Partitions {
        table_names: vec!["sales".into()],
        partitions: None,
        prefers_nearest: false,
        merges_partitions: false,
    };
    build_stage(plan, placement, routing)
}

pub fn build_reader(stages: &[Stage], stage: StageIndex, partition_count: usize) -> Plan {
    Arc::new(ExchangeReadExec::new(stage, stages[stage].plan.schema(), partition_count))
}

pub fn build_expression(
    expression: Expr,
    schema: arrow::datatypes::SchemaRef,
) -> Arc<dyn PhysicalExpr> {
    let schema = DFSchema::try_from(schema).unwrap();
    rumordb_sql::build_session_state().create_physical_expr(expression, &schema).unwrap()
}

pub fn build_hash_routing(
    plan: &Plan,
    column: &str,
    heavy_hitters: Option<HeavyHitters>,
) -> Routing {
    Routing::Hash {
        keys: vec![build_expression(datafusion::prelude::col(column), plan.schema())],
        heavy_hitters,
    }
}

pub async fn collect_rows(stream: ResultStream) -> SqlResult<(Vec<Row>, QueryMetrics)> {
    let metrics = stream.get_metrics_handle();
    let batches: Vec<_> = stream.try_collect().await?;
    let read_row = |batch: &RecordBatch, row| {
        batch.columns().iter().map(|column| read_value(column, row).unwrap()).collect()
    };
    let rows =
        batches.iter().flat_map(|batch| (0..batch.num_rows()).map(move |row| read_row(batch, row)));
    Ok((rows.collect(), metrics.get_metrics()))
}

pub async fn collect_sorted_rows(stream: ResultStream) -> SqlResult<(Vec<Row>, QueryMetrics)> {
    let (mut rows, metrics) = collect_rows(stream).await?;
    rows.sort();
    Ok((rows, metrics))
}

pub fn sum_metrics(metrics: &QueryMetrics) -> NodeMetrics {
    let mut total = NodeMetrics::default();
    metrics.sum_by_node().into_values().for_each(|node_metrics| total += node_metrics);
    total
}

pub async fn wait_until(condition: impl Fn() -> bool) {
    let poll = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll)
        .await
        .expect("the condition must become true");
}
