//! A cluster and a single-process DataFusion that hold the same rows.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::util::display::array_value_to_string;
use datafusion::catalog::{
    CatalogProvider, MemoryCatalogProvider, MemoryCatalogProviderList, MemorySchemaProvider,
    SchemaProvider, TableProvider,
};
use datafusion::common::TableReference;
use datafusion::datasource::MemTable;
use datafusion::execution::context::SessionContext;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer};
use futures::TryStreamExt;
use rumordb_execution::ExecutorOptions;
use rumordb_replication::testing::TestCluster;
use rumordb_sql::{
    TableResolver, build_session_state, convert_error, disambiguate_tokens, plan_query,
};
use rumordb_storage::build_blocks;
use rumordb_types::{
    Cut, Mutation, MutationBody, Operation, SqlError, SqlResult, SqlState, TableSchema,
};

use crate::distribute::Thresholds;
use crate::{QueryEngine, QueryRequest, QuerySettings, QueryUsage, StoredTable};

/// Thresholds at which tables of a few hundred rows use every kind of stage.
pub const TINY_THRESHOLDS: Thresholds = Thresholds {
    bytes_per_task: 600.0,
    rows_per_thread: 12.0,
    merge_fan_in: 2,
    max_broadcast_bytes: 1e4,
    link_bytes_per_second: 1e6,
};

/// Marks a query for plan nodes that `rumordb_sql` does not produce.
const DATAFUSION_MARKER: &str = "/* DataFusion */";

pub type TestTable = (Arc<TableSchema>, RecordBatch);

pub struct Fixture {
    cluster: TestCluster,
    engines: Vec<Arc<QueryEngine>>,
    token: Cut,
    stored_tables: Providers,
    memory_tables: Providers,
}

#[derive(Default)]
struct Providers(HashMap<String, Arc<dyn TableProvider>>);

impl TableResolver for Providers {
    fn resolve_table(&self, name: &TableReference) -> SqlResult<Arc<dyn TableProvider>> {
        let table = self.0.get(name.table()).cloned();
        table.ok_or_else(|| SqlError::new(SqlState::UNDEFINED_TABLE, format!("no table {name}")))
    }
}

impl Fixture {
    pub async fn start(node_count: u16, thresholds: Thresholds, tables: Vec<TestTable>) -> Self {
        Self::start_with_options(node_count, thresholds, ExecutorOptions::default(), tables).await
    }

    pub async fn start_with_options(
        node_count: u16,
        thresholds: Thresholds,
        options: ExecutorOptions,
        tables: Vec<TestTable>,
    ) -> Self {
        let cluster = TestCluster::start(node_count, node_count.min(3)).await;
        let start_engine =
            |node| QueryEngine::start_with_thresholds(node, options.clone(), thresholds).unwrap();
        let engines = cluster.list_nodes().into_iter().map(start_engine).collect();
        let (mut stored_tables, mut memory_tables) = (Providers::default(), Providers::default());
        let mut mutations = Vec::new();
        for (schema, batch) in tables {
            let layout = cluster.get_node(0).get_network().get_layout();
            let blocks = build_blocks(&schema, std::slice::from_ref(&batch), &layout).unwrap();
            let memory_table = MemTable::try_new(batch.schema(), vec![vec![batch]]).unwrap();
            memory_tables.0.insert(schema.name.clone(), Arc::new(memory_table));
            stored_tables.0.insert(schema.name.clone(), Arc::new(StoredTable::new(schema.clone())));
            mutations.push(Mutation { schema, body: MutationBody::Blocks(blocks) });
        }
        let token = cluster.commit_visibly(mutations).await;
        Self { cluster, engines, token, stored_tables, memory_tables }
    }

    /// Commits `operations` on `schema` to the cluster alone.
    pub async fn commit_operations(
        &mut self,
        schema: Arc<TableSchema>,
        operations: Vec<Operation>,
    ) {
        let mutation = Mutation { schema, body: MutationBody::Operations(operations) };
        self.token = self.cluster.commit_visibly(vec![mutation]).await;
    }

    /// Runs `sql` on the cluster, and returns each row as text.
    pub async fn run_query(&self, sql: &str, settings: QuerySettings) -> SqlResult<Vec<String>> {
        Ok(self.run_request(sql, QueryRequest { settings, ..QueryRequest::default() }).await?.0)
    }

    /// Runs `sql` with `request` and the token of the load.
    pub async fn run_request(
        &self,
        sql: &str,
        request: QueryRequest,
    ) -> SqlResult<(Vec<String>, QueryUsage)> {
        let request = QueryRequest { token: self.token.clone(), ..request };
        let engine = &self.engines[self.choose_coordinator(sql)];
        let output =
            engine.execute_plan(build_plan(sql, &self.stored_tables).await?, request).await?;
        let batches: Vec<_> = output.stream.try_collect().await.map_err(convert_error)?;
        Ok((format_rows(&batches), output.usage))
    }

    /// Returns the index of the node that coordinates `sql`.
    pub fn choose_coordinator(&self, sql: &str) -> usize {
        sql.len() % self.engines.len()
    }

    /// Returns the text of `EXPLAIN` for `sql`.
    pub async fn explain_query(&self, sql: &str, settings: QuerySettings) -> String {
        let lines = self.run_query(&format!("EXPLAIN {sql}"), settings).await;
        lines.map_or_else(|error| error.message, |lines| lines.join("\n"))
    }

    /// Runs `sql` with DataFusion's own planner in this process.
    pub async fn run_reference(&self, sql: &str) -> SqlResult<Vec<String>> {
        let mut session = build_session_state();
        session.config_mut().options_mut().execution.target_partitions = 1;
        session.mark_start_execution();
        let plan = build_plan(sql, &self.memory_tables).await?;
        let plan = session.create_physical_plan(&plan).await.map_err(convert_error)?;
        let batches = datafusion::physical_plan::collect(plan, session.task_ctx()).await;
        Ok(format_rows(&batches.map_err(convert_error)?))
    }

    pub async fn shutdown(self) {
        self.cluster.shutdown().await;
    }
}

/// Plans `sql`. If it contains [`DATAFUSION_MARKER`], DataFusion's own SQL planner does.
async fn build_plan(sql: &str, tables: &Providers) -> SqlResult<LogicalPlan> {
    if sql.contains(DATAFUSION_MARKER) {
        let context = SessionContext::new_with_state(build_session_state());
        // The states of all tests share one list of catalogs, in which they would replace the tables.
        context.register_catalog_list(Arc::new(MemoryCatalogProviderList::new()));
        context.register_catalog("datafusion", Arc::new(build_catalog(tables)));
        return context.state().create_logical_plan(sql).await.map_err(convert_error);
    }
    let mut tokens = Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize().unwrap();
    tokens.retain(|token| !matches!(token, Token::Whitespace(_)));
    let mut parser = Parser::new(&PostgreSqlDialect {}).with_tokens(disambiguate_tokens(tokens));
    let statement = parser.parse_statements().unwrap().remove(0);
    Ok(plan_query(&build_session_state(), statement, tables)?.plan)
}

fn build_catalog(tables: &Providers) -> MemoryCatalogProvider {
    let (catalog, schema) = (MemoryCatalogProvider::new(), MemorySchemaProvider::new());
    for (name, table) in &tables.0 {
        schema.register_table(name.clone(), table.clone()).unwrap();
    }
    catalog.register_schema("public", Arc::new(schema)).unwrap();
    catalog
}

fn format_rows(batches: &[RecordBatch]) -> Vec<String> {
    let format_row = |batch: &RecordBatch, index| {
        let cells =
            batch.columns().iter().map(|column| array_value_to_string(column, index).unwrap());
        cells.collect::<Vec<_>>().join("|")
    };
    let rows =
        batches.iter().flat_map(|batch| (0..batch.num_rows()).map(move |index| (batch, index)));
    rows.map(|(batch, index)| format_row(batch, index)).collect()
}
