//! The removal of subqueries whose DataFusion operators share state within one process.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use datafusion::catalog::cte_worktable::CteWorkTable;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::datasource::{MemTable, provider_as_source, source_as_provider};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{
    Expr, LogicalPlan, LogicalPlanBuilder, Subquery, TableScanBuilder, ident, lit,
};
use rumordb_sql::{defer_data_error, wrap_error};
use rumordb_types::{SqlError, SqlState};

use crate::stored_table::{contains_node, reads_stored_table};

/// Runs a plan at the cut of the query, and returns its rows.
pub(super) type RunPlan<'a> = &'a dyn Fn(LogicalPlan) -> Result<Vec<RecordBatch>>;

/// Replaces each uncorrelated scalar subquery by its value, innermost first.
pub(crate) fn evaluate_scalar_subqueries(
    plan: LogicalPlan,
    run_plan: RunPlan,
) -> Result<LogicalPlan> {
    let mut values = HashMap::<Subquery, Expr>::new();
    let mut replace_subquery = |expression| match expression {
        Expr::ScalarSubquery(subquery) if !is_correlated(&subquery) => {
            if !values.contains_key(&subquery) {
                let data_type = subquery.subquery.schema().field(0).data_type();
                let value = evaluate_subquery(&subquery, run_plan)
                    .map(lit)
                    .or_else(|error| defer_data_error(error, data_type))?;
                values.insert(subquery.clone(), value);
            }
            Ok(Transformed::yes(values[&subquery].clone()))
        }
        _ => Ok(Transformed::no(expression)),
    };
    let rewritten = plan.transform_up_with_subqueries(|node| {
        let names = NamePreserver::new(&node);
        node.map_expressions(|expression| {
            let name = names.save(&expression);
            Ok(expression
                .transform_up(&mut replace_subquery)?
                .update_data(|data| name.restore(data)))
        })
    })?;
    Ok(rewritten.data)
}

pub(super) fn is_correlated(subquery: &Subquery) -> bool {
    !subquery.outer_ref_columns.is_empty() || contains_node(&subquery.subquery, is_work_table_scan)
}

fn evaluate_subquery(subquery: &Subquery, run_plan: RunPlan) -> Result<ScalarValue> {
    let batches =
        run_plan(LogicalPlanBuilder::from(subquery.subquery.clone()).limit(0, Some(2))?.build()?)?;
    let mut rows =
        batches.iter().flat_map(|batch| (0..batch.num_rows()).map(move |index| (batch, index)));
    match (rows.next(), rows.next()) {
        (None, _) => ScalarValue::try_from(subquery.subquery.schema().field(0).data_type()),
        (Some((batch, index)), None) => ScalarValue::try_from_array(batch.column(0), index),
        _ => Err(wrap_error(SqlError::new(
            SqlState::CARDINALITY_VIOLATION,
            "more than one row returned by a subquery used as an expression",
        ))),
    }
}

/// Replaces the parts of each recursive query that read stored tables by their rows, because the
/// coordinator reads them once per iteration.
pub(crate) fn materialize_recursion_inputs(
    plan: LogicalPlan,
    run_plan: RunPlan,
) -> Result<LogicalPlan> {
    let materialize_input = |node: LogicalPlan| {
        if !reads_stored_table(&node) || contains_node(&node, is_work_table_scan) {
            return Ok(Transformed::no(node));
        }
        let scan = materialize_plan(node, run_plan)?;
        Ok(Transformed::new(scan, true, TreeNodeRecursion::Jump))
    };
    let rewritten = plan.transform_up(|node| match node {
        LogicalPlan::RecursiveQuery(_) => {
            node.map_children(|term| term.transform_down(materialize_input))
        }
        _ => Ok(Transformed::no(node)),
    })?;
    Ok(rewritten.data)
}

/// Returns a scan of the rows of `plan`, unless it is part of a recursion.
pub(crate) fn materialize_plan(plan: LogicalPlan, run_plan: RunPlan) -> Result<LogicalPlan> {
    if reads_outer_work_table(&plan) {
        return Ok(plan);
    }
    // Scans are equal if their names and schemas are, so the name identifies the plan.
    let name = format!("rows_{:x}", BuildHasherDefault::<DefaultHasher>::new().hash_one(&plan));
    let columns = plan.schema().columns();
    let numbered = columns
        .iter()
        .enumerate()
        .map(|(index, column)| Expr::Column(column.clone()).alias(index.to_string()));
    let numbered = LogicalPlanBuilder::new(plan).project(numbered)?.build()?;
    let empty_schema = numbered.schema().inner().clone();
    let batches = run_plan(numbered)?;
    let schema = batches.first().map_or(empty_schema, RecordBatch::schema);
    let source = provider_as_source(Arc::new(MemTable::try_new(schema, vec![batches])?));
    let restored = columns.into_iter().enumerate().map(|(index, column)| {
        ident(index.to_string()).alias_qualified(column.relation, column.name)
    });
    LogicalPlanBuilder::scan(name, source, None)?.project(restored)?.build()
}

/// Returns a scan of `batches` with the schema of `plan`.
pub(super) fn build_memory_scan(
    plan: &LogicalPlan,
    batches: Vec<RecordBatch>,
) -> Result<LogicalPlan> {
    let schema = batches.first().map_or_else(|| plan.schema().inner().clone(), RecordBatch::schema);
    let source = provider_as_source(Arc::new(MemTable::try_new(schema, vec![batches])?));
    // The columns of a join can have equal names, which only the qualifiers of `plan` tell apart.
    let empty_table = MemTable::try_new(Arc::new(Schema::empty()), vec![Vec::new()])?;
    let mut scan =
        TableScanBuilder::new("rows", provider_as_source(Arc::new(empty_table))).build()?;
    (scan.source, scan.projected_schema) = (source, plan.schema().clone());
    Ok(LogicalPlan::TableScan(scan))
}

/// Returns whether `plan` reads the work table of a recursion that it does not contain.
fn reads_outer_work_table(plan: &LogicalPlan) -> bool {
    let defines_table = |name: &str| {
        contains_node(
            plan,
            |node| matches!(node, LogicalPlan::RecursiveQuery(query) if query.name == name),
        )
    };
    contains_node(plan, |node| {
        matches!(node, LogicalPlan::TableScan(scan)
            if is_work_table_scan(node) && !defines_table(scan.table_name.table()))
    })
}

fn is_work_table_scan(node: &LogicalPlan) -> bool {
    let LogicalPlan::TableScan(scan) = node else { return false };
    source_as_provider(&scan.source).is_ok_and(|provider| provider.is::<CteWorkTable>())
}
