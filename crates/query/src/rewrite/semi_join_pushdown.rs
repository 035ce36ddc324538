//! Moves a selective semi join below the inner joins of its left input, as a filter would move.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, Join, JoinType, LogicalPlan, Projection};
use rumordb_sql::has_volatile_expression;

use super::join_order::find_inner_join;
use crate::distribute::PlanningEnvironment;
use crate::estimate::estimate_plan;

/// A semi join moves if it keeps at most this fraction of its rows.
const MAX_SELECTIVITY: f64 = 0.5;
/// Any semi join moves to an input that has at most this fraction of the joined rows.
const MAX_INPUT_FRACTION: f64 = 0.05;

/// Moves each selective semi join of `plan` to the relation whose columns it tests.
pub(super) fn push_down_semi_joins(
    plan: LogicalPlan,
    environment: &PlanningEnvironment,
) -> Result<Transformed<LogicalPlan>> {
    plan.transform_down(|node| match push_below_join(&node, environment) {
        Some(join) => {
            let columns = node.schema().columns().into_iter().map(Expr::Column).collect();
            let projection = Projection::try_new(columns, Arc::new(LogicalPlan::Join(join)))?;
            Ok(Transformed::yes(LogicalPlan::Projection(projection)))
        }
        None => Ok(Transformed::no(node)),
    })
}

/// Returns the inner join below `plan`, with `plan` applied to one of its inputs.
fn push_below_join(plan: &LogicalPlan, environment: &PlanningEnvironment) -> Option<Join> {
    let LogicalPlan::Join(semi_join) = plan else { return None };
    if semi_join.join_type != JoinType::LeftSemi || has_volatile_expression(plan) {
        return None;
    }
    let mut join = find_inner_join(&semi_join.left)?.clone();
    // A column that a projection hid could have the name of a column of the right input.
    join.schema.join(semi_join.right.schema()).ok()?;
    let conditions = semi_join.on.iter().map(|pair| &pair.0).chain(&semi_join.filter);
    let mut columns: Vec<_> = conditions.flat_map(Expr::column_refs).collect();
    columns.retain(|column| semi_join.left.schema().has_column(column));
    let input = [&mut join.left, &mut join.right]
        .into_iter()
        .find(|input| columns.iter().all(|column| input.schema().has_column(column)))?;
    let count_rows = |plan: &LogicalPlan| estimate_plan(plan, environment.tables).row_count;
    let joined_row_count = count_rows(&semi_join.left);
    let is_useful = count_rows(plan) <= MAX_SELECTIVITY * joined_row_count
        || count_rows(input) <= MAX_INPUT_FRACTION * joined_row_count;
    // After a shuffle, the join could be no lookup, and its own shuffle would cross the regions.
    let task_count = environment.layout.partitions.len() as f64;
    let link_penalty = environment.compute_link_penalty(task_count);
    let crosses_regions = link_penalty * count_rows(plan) > joined_row_count
        && count_rows(&semi_join.right) * task_count * link_penalty > count_rows(input)
        && count_rows(input) > MAX_INPUT_FRACTION * joined_row_count;
    // Below a selective join, the semi join would have more rows to examine.
    if !is_useful || crosses_regions || count_rows(input) > 2.0 * joined_row_count {
        return None;
    }
    let (left, schema) = (input.clone(), input.schema().clone());
    *input = Arc::new(LogicalPlan::Join(Join { left, schema, ..semi_join.clone() }));
    Some(join)
}
