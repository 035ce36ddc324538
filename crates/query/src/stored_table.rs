//! The table provider that logical plans scan.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, internal_err};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{
    Expr, LogicalPlan, TableProviderFilterPushDown, TableScan, TableType,
};
use datafusion::physical_plan::ExecutionPlan;
use rumordb_types::TableSchema;

/// A table in the storage of the cluster.
#[derive(Debug)]
pub struct StoredTable {
    table_schema: Arc<TableSchema>,
    arrow_schema: SchemaRef,
}

impl StoredTable {
    /// Returns the provider of the table that `table_schema` describes, with all its columns.
    pub fn new(table_schema: Arc<TableSchema>) -> Self {
        Self { arrow_schema: table_schema.to_arrow(), table_schema }
    }

    /// Returns the definition of the table.
    pub fn get_table_schema(&self) -> &Arc<TableSchema> {
        &self.table_schema
    }
}

#[async_trait]
impl TableProvider for StoredTable {
    fn schema(&self) -> SchemaRef {
        self.arrow_schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(
        &self,
        filters: &[&Expr],
    ) -> Result<Vec<TableProviderFilterPushDown>> {
        Ok(vec![TableProviderFilterPushDown::Inexact; filters.len()])
    }

    async fn scan(
        &self,
        _state: &dyn Session,
        _projection: Option<&[usize]>,
        _filters: &[Expr],
        _limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        internal_err!("table {} must be scanned through QueryEngine", self.table_schema.name)
    }
}

/// Returns the definition of the table that `scan` reads, if it is a stored table.
pub fn find_table_schema(scan: &TableScan) -> Option<Arc<TableSchema>> {
    let provider = source_as_provider(&scan.source).ok()?;
    Some(provider.downcast_ref::<StoredTable>()?.table_schema.clone())
}

/// Returns the index in its table of each column that `scan` produces.
pub(crate) fn list_projection(scan: &TableScan) -> Vec<usize> {
    scan.projection.clone().unwrap_or_else(|| (0..scan.projected_schema.fields().len()).collect())
}

/// Returns whether `plan` has the rows of one stored table, whose primary key is among `expressions`.
pub(crate) fn contains_primary_key(plan: &LogicalPlan, expressions: Vec<Expr>) -> bool {
    let columns = expressions.iter().filter_map(Expr::try_as_col);
    let indices = columns.filter_map(|column| plan.schema().maybe_index_of_column(column));
    match plan {
        LogicalPlan::Filter(filter) => contains_primary_key(&filter.input, expressions),
        LogicalPlan::SubqueryAlias(alias) => {
            let columns =
                indices.map(|index| Expr::from(alias.input.schema().qualified_field(index)));
            contains_primary_key(&alias.input, columns.collect())
        }
        LogicalPlan::Projection(projection) => {
            let sources = indices.map(|index| projection.expr[index].clone().unalias());
            contains_primary_key(&projection.input, sources.collect())
        }
        LogicalPlan::TableScan(scan) => find_table_schema(scan).is_some_and(|table| {
            let projection = list_projection(scan);
            table
                .primary_key
                .iter()
                .all(|&key| indices.clone().any(|index| projection[index] == key))
        }),
        _ => false,
    }
}

/// Returns whether `plan` or one of its subqueries scans a stored table.
pub(crate) fn reads_stored_table(plan: &LogicalPlan) -> bool {
    contains_node(
        plan,
        |node| matches!(node, LogicalPlan::TableScan(scan) if find_table_schema(scan).is_some()),
    )
}

/// Returns whether a node of `plan` or of one of its subqueries satisfies `predicate`.
pub(crate) fn contains_node(plan: &LogicalPlan, predicate: impl Fn(&LogicalPlan) -> bool) -> bool {
    let search = plan.apply_with_subqueries(|node| {
        Ok(if predicate(node) { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    matches!(search, Ok(TreeNodeRecursion::Stop))
}
