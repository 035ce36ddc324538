//! `WITH RECURSIVE` whose first term refers to an outer query. The work table gains the columns of
//! the domain, so one recursion serves all outer rows.

use std::sync::Arc;

use arrow::datatypes::Schema;
use datafusion::catalog::cte_worktable::CteWorkTable;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, Result};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{
    Distinct, Expr, Join, JoinType, LogicalPlan, LogicalPlanBuilder, RecursiveQuery,
};
use itertools::Itertools;

use super::build_unsupported_error;
use super::decorrelation::is_uncorrelated;
use super::domain::add_partition_keys;
use crate::count_work_table_scans;

/// Returns `query` with the first term `initial`, whose last columns are `keys`. Each row of the
/// recursive term gets the keys of the row that it derives from.
pub(super) fn add_recursion_keys(
    query: &RecursiveQuery,
    initial: LogicalPlan,
    keys: &[Column],
) -> Result<LogicalPlan> {
    if !is_uncorrelated(&query.recursive_term) {
        return build_unsupported_error("an outer column in the recursive term of a WITH query");
    }
    if count_work_table_scans(query) > 1 {
        return build_unsupported_error(
            "a correlated recursion that reads its previous rows twice",
        );
    }
    let fields = initial.schema().fields();
    let key_fields = fields[fields.len() - keys.len()..].iter();
    let key_fields =
        key_fields.map(|field| Arc::new((**field).clone().with_nullable(true))).collect_vec();
    let add_keys = |node: LogicalPlan| {
        let has_keys = |input: &&LogicalPlan| keys.iter().any(|key| input.schema().has_column(key));
        Ok(Transformed::yes(match node {
            LogicalPlan::TableScan(scan) if scan.table_name.table() == query.name => {
                let schema =
                    Schema::new([&scan.source.schema().fields()[..], &key_fields].concat());
                let table = Arc::new(CteWorkTable::new(&query.name, schema.into()));
                LogicalPlanBuilder::scan(scan.table_name, provider_as_source(table), None)?
                    .build()?
            }
            _ if !node.inputs().iter().any(has_keys) => return Ok(Transformed::no(node)),
            LogicalPlan::Projection(projection) => {
                LogicalPlanBuilder::new_from_arc(projection.input)
                    .project(
                        projection.expr.into_iter().chain(keys.iter().cloned().map(Expr::Column)),
                    )?
                    .build()?
            }
            LogicalPlan::Join(Join { join_type, ref left, .. })
                if join_type == JoinType::Inner
                    || join_type
                        == if has_keys(&&**left) { JoinType::Left } else { JoinType::Right } =>
            {
                node.recompute_schema()?
            }
            LogicalPlan::Filter(_) | LogicalPlan::Distinct(Distinct::All(_)) => {
                node.recompute_schema()?
            }
            LogicalPlan::Window(ref window) => {
                let names = NamePreserver::new(&node);
                let calls = window.window_expr.iter().map(|call| {
                    Ok(names.save(call).restore(add_partition_keys(call.clone(), keys)?))
                });
                LogicalPlanBuilder::new_from_arc(window.input.clone())
                    .window(calls.collect::<Result<Vec<_>>>()?)?
                    .build()?
            }
            _ => {
                return build_unsupported_error(format_args!(
                    "a correlated recursion with {}",
                    node.display()
                ));
            }
        }))
    };
    let recursive = (*query.recursive_term).clone().transform_up(add_keys)?.data;
    LogicalPlanBuilder::new(initial)
        .to_recursive_query(query.name.clone(), recursive, query.is_distinct)?
        .build()
}
