//! Derives from the plan of a query which rows of its tables it returns.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::common::Column;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan};
use futures::{StreamExt, TryStreamExt};
use rumordb_catalog::CatalogTable;
use rumordb_query::find_table_schema;
use rumordb_transaction::{Access, ScannedKeys};
use rumordb_types::{TableId, TableSchema};

use super::scan_conditions::{ScanCondition, has_only_row_conditions};
use super::{BatchStream, Session};
use crate::plan::query::BoundQuery;

impl Session {
    /// Returns what `query` returns of each of its stored tables.
    pub(super) fn classify_accesses(&self, query: &BoundQuery) -> Vec<Access> {
        let access = classify_plan(&query.plan);
        let classify_table = |table: &Arc<CatalogTable>| match access {
            Access::Scan
                if !self.read_set.is_statement_writing()
                    && let Some(keys) = match_scanned_keys(
                        &self.node.session_state,
                        &query.plan,
                        &table.schema,
                    ) =>
            {
                Access::KeyedScan(keys)
            }
            _ => access.clone(),
        };
        query.stored_tables.iter().map(classify_table).collect()
    }
}

/// Returns `batches`, which add their keys to the keyed scans among `accesses` as they are read.
pub(super) fn collect_scanned_keys(batches: BatchStream, accesses: Vec<Access>) -> BatchStream {
    accesses.into_iter().fold(batches, |batches, access| match access {
        Access::KeyedScan(keys) => batches.inspect_ok(move |batch| keys.add_batch(batch)).boxed(),
        _ => batches,
    })
}

fn classify_plan(plan: &LogicalPlan) -> Access {
    let mut plans = vec![plan];
    while let Some(plan) = plans.pop() {
        match plan {
            LogicalPlan::Aggregate(aggregate) if !aggregate.aggr_expr.is_empty() => {}
            _ if plan.inputs().is_empty() => return Access::Scan,
            _ => plans.extend(plan.inputs()),
        }
    }
    Access::Aggregation
}

/// Returns an empty set, if `plan` may omit rows of the table of `schema`, or names those that it returns.
fn match_scanned_keys(
    state: &Arc<SessionState>,
    plan: &LogicalPlan,
    schema: &Arc<TableSchema>,
) -> Option<Arc<ScannedKeys>> {
    let is_selective = |node: &LogicalPlan| {
        Ok(match node {
            LogicalPlan::Filter(filter) => !has_only_row_conditions(filter, schema.id),
            LogicalPlan::Join(join) => !join.on.is_empty() || join.filter.is_some(),
            _ => matches!(node, LogicalPlan::Limit(_)),
        })
    };
    if count_scans(plan, schema.id) != 1 {
        return ScannedKeys::new(schema.clone(), Vec::new(), None, may_omit_rows(plan));
    }
    let may_omit_others = plan.exists(is_selective).unwrap_or(true);
    let find_column = |index| {
        let (table, column) = find_source_column(plan, index)?;
        (table == schema.id).then_some((column, index))
    };
    let sources: BTreeMap<_, _> =
        (0..plan.schema().fields().len()).filter_map(find_column).collect();
    let columns = match schema.primary_key.iter().all(|key| sources.contains_key(key)) {
        true => schema.primary_key.iter().map(|key| (*key, sources[key])).collect(),
        false if may_omit_rows(plan) => sources.into_iter().collect(),
        false => Vec::new(),
    };
    let condition = ScanCondition::match_plan(state, plan, schema.id);
    ScannedKeys::new(
        schema.clone(),
        columns,
        condition.map(|found| Box::new(found) as _),
        may_omit_others,
    )
}

fn may_omit_rows(plan: &LogicalPlan) -> bool {
    let is_selective = |node: &LogicalPlan| {
        Ok(matches!(node, LogicalPlan::Filter(_) | LogicalPlan::Join(_) | LogicalPlan::Limit(_)))
    };
    plan.exists(is_selective).unwrap_or(false)
}

/// Returns the stored table and column whose values column `index` of `plan` has.
pub(super) fn find_source_column(
    mut plan: &LogicalPlan,
    mut index: usize,
) -> Option<(TableId, usize)> {
    loop {
        (plan, index) = match plan {
            LogicalPlan::TableScan(scan) => {
                let column = scan.projection.as_ref().map_or(index, |columns| columns[index]);
                return Some((find_table_schema(scan)?.id, column));
            }
            LogicalPlan::SubqueryAlias(alias) => (&*alias.input, index),
            LogicalPlan::Projection(projection) => {
                let mut expression = &projection.expr[index];
                while let Expr::Alias(alias) = expression {
                    expression = &alias.expr;
                }
                find_input_column(plan, expression.try_as_col()?)?
            }
            LogicalPlan::Distinct(Distinct::All(_))
            | LogicalPlan::Filter(_)
            | LogicalPlan::Join(_)
            | LogicalPlan::Limit(_)
            | LogicalPlan::Sort(_)
            | LogicalPlan::Window(_) => {
                find_input_column(plan, &plan.schema().qualified_field(index).into())?
            }
            _ => return None,
        };
    }
}

/// Returns the input of `plan` that has `column`, and its index there.
fn find_input_column<'a>(
    plan: &'a LogicalPlan,
    column: &Column,
) -> Option<(&'a LogicalPlan, usize)> {
    let mut inputs = plan.inputs().into_iter();
    inputs.find_map(|input| Some((input, input.schema().maybe_index_of_column(column)?)))
}

fn count_scans(plan: &LogicalPlan, table: TableId) -> usize {
    let mut scan_count = 0;
    let _ = plan.apply_with_subqueries(|node| {
        if let LogicalPlan::TableScan(scan) = node
            && find_table_schema(scan).is_some_and(|schema| schema.id == table)
        {
            scan_count += 1;
        }
        Ok(TreeNodeRecursion::Continue)
    });
    scan_count
}
