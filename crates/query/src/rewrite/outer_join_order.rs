//! Moves the join with a small table above a left join of two large ones, if it removes few rows. The
//! shuffle then carries a key instead of that table's columns, and an aggregate can precede the join.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, Join, JoinType, LogicalPlan, Projection, build_join_schema};
use rumordb_sql::has_volatile_expression;

use super::join_order::find_inner_join;
use crate::estimate::{TableEstimates, estimate_plan};

/// Neither join may change the row count by more than this factor.
const MAX_ROW_COUNT_FACTOR: f64 = 1.25;
/// Each large table has at least this many times the rows of the small one.
const MIN_SIZE_RATIO: f64 = 20.0;

/// Rewrites each such `(a JOIN small) LEFT JOIN b` of `plan` to `(a LEFT JOIN b) JOIN small`.
pub(super) fn postpone_small_joins(
    plan: LogicalPlan,
    tables: &dyn TableEstimates,
) -> Result<Transformed<LogicalPlan>> {
    plan.transform_down(|node| {
        Ok(swap_joins(&node, tables).map_or(Transformed::no(node), Transformed::yes))
    })
}

fn swap_joins(plan: &LogicalPlan, tables: &dyn TableEstimates) -> Option<LogicalPlan> {
    let LogicalPlan::Join(outer) = plan else { return None };
    let inner = find_inner_join(&outer.left).filter(|_| outer.join_type == JoinType::Left)?;
    let count_rows = |plan: &LogicalPlan| estimate_plan(plan, tables).row_count;
    let mut inputs = [inner.left.clone(), inner.right.clone()];
    let side = usize::from(count_rows(&inputs[0]) < count_rows(&inputs[1]));
    let (large, small) = (inputs[side].clone(), &inputs[1 - side]);
    let conditions = outer.on.iter().map(|pair| &pair.0).chain(&outer.filter);
    let reads_small =
        conditions.flat_map(Expr::column_refs).any(|column| small.schema().has_column(column));
    let (large_count, joined_count) = (count_rows(&large), count_rows(&outer.left));
    if reads_small
        || has_volatile_expression(plan)
        || large_count.max(count_rows(plan)) > MAX_ROW_COUNT_FACTOR * joined_count
        || large_count.min(count_rows(&outer.right)) < MIN_SIZE_RATIO * count_rows(small)
    {
        return None;
    }
    // A column that a projection hid could have the name of a column of the right input.
    inner.schema.join(outer.right.schema()).ok()?;
    inputs[side] = replace_inputs(outer, [large, outer.right.clone()])?;
    let columns = plan.schema().columns().into_iter().map(Expr::Column).collect();
    Projection::try_new(columns, replace_inputs(inner, inputs)?).ok().map(LogicalPlan::Projection)
}

pub(super) fn replace_inputs(
    join: &Join,
    [left, right]: [Arc<LogicalPlan>; 2],
) -> Option<Arc<LogicalPlan>> {
    let schema = build_join_schema(left.schema(), right.schema(), &join.join_type).ok()?.into();
    Some(Arc::new(LogicalPlan::Join(Join { left, right, schema, ..join.clone() })))
}
