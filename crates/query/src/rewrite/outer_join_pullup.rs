//! Frees the inner joins above a left join, which is a barrier for [`super::join_order`].
//!
//! - `a LEFT JOIN b ... WHERE b.key IS NULL` is an anti join.
//! - In `(a LEFT JOIN b) JOIN c ON b.x = c.x`, no padded row has a match, so both joins are inner joins.
//! - `(a LEFT JOIN b) JOIN c ON a.x = c.x` is `(a JOIN c) LEFT JOIN b`, which is faster if `c` is selective.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{NullEquality, Result};
use datafusion::logical_expr::{Expr, Join, JoinType, LogicalPlan, Projection};
use rumordb_sql::has_volatile_expression;

use super::join_order::find_inner_join;
use super::outer_join_order::replace_inputs;
use crate::estimate::{TableEstimates, estimate_plan};

/// An inner join moves below a left join if it multiplies the row count by at most this factor.
const MAX_ROW_COUNT_FACTOR: f64 = 1.1;

pub(super) fn pull_up_outer_joins(
    plan: LogicalPlan,
    tables: &dyn TableEstimates,
) -> Result<Transformed<LogicalPlan>> {
    plan.transform_up(|node| {
        let rewritten = convert_to_anti_join(&node)
            .or_else(|| (0..2).find_map(|side| move_inner_join(&node, side, tables)));
        Ok(rewritten.map_or(Transformed::no(node), Transformed::yes))
    })
}

/// `plan` must be the projection above the filter, and select no column of the padded input.
fn convert_to_anti_join(plan: &LogicalPlan) -> Option<LogicalPlan> {
    let LogicalPlan::Projection(projection) = plan else { return None };
    let LogicalPlan::Filter(filter) = &*projection.input else { return None };
    let Expr::IsNull(tested) = &filter.predicate else { return None };
    let join = find_left_join(&filter.input).filter(|join| join.join_type == JoinType::Left)?;
    let (_, field) = join.right.schema().qualified_field_from_column(tested.try_as_col()?).ok()?;
    let is_key = join.null_equality == NullEquality::NullEqualsNothing
        && join.on.iter().any(|pair| pair.1 == **tested);
    (is_key || !field.is_nullable()).then_some(())?;
    let mut columns = projection.expr.iter().flat_map(Expr::column_refs);
    columns.all(|column| join.left.schema().has_column(column)).then_some(())?;
    let anti_join = replace_inputs(
        &Join { join_type: JoinType::LeftAnti, ..join.clone() },
        [join.left.clone(), join.right.clone()],
    )?;
    Projection::try_new(projection.expr.clone(), anti_join).ok().map(LogicalPlan::Projection)
}

/// Rewrites the inner join `plan` if its input `side` is a left or an anti join.
fn move_inner_join(
    plan: &LogicalPlan,
    side: usize,
    tables: &dyn TableEstimates,
) -> Option<LogicalPlan> {
    let inner = find_inner_join(plan)
        .filter(|join| matches!(plan, LogicalPlan::Join(_)) && !join.on.is_empty())?;
    let mut inputs = [inner.left.clone(), inner.right.clone()];
    let outer = find_left_join(&inputs[side])?.clone();
    // A column that a projection hid could have the name of a column of the other input.
    outer.left.schema().join(outer.right.schema()).ok()?.join(inputs[1 - side].schema()).ok()?;
    let is_padded = |column| outer.right.schema().has_column(column);
    let keys = inner.on.iter().map(|(left, right)| [left, right][side]);
    let joined = if keys.clone().filter_map(Expr::try_as_col).any(is_padded) {
        inputs[side] = replace_inputs(
            &Join { join_type: JoinType::Inner, ..outer.clone() },
            [outer.left, outer.right],
        )?;
        replace_inputs(inner, inputs)?
    } else {
        let count_rows = |plan| estimate_plan(plan, tables).row_count;
        if keys.chain(&inner.filter).flat_map(Expr::column_refs).any(is_padded)
            || count_rows(plan) > MAX_ROW_COUNT_FACTOR * count_rows(&inputs[side])
        {
            return None;
        }
        inputs[side] = outer.left.clone();
        replace_inputs(&outer, [replace_inputs(inner, inputs)?, outer.right.clone()])?
    };
    let columns = plan.schema().columns().into_iter().map(Expr::Column).collect();
    Projection::try_new(columns, joined).ok().map(LogicalPlan::Projection)
}

/// Returns the left or anti join that `plan` is, or selects columns of.
fn find_left_join(plan: &LogicalPlan) -> Option<&Join> {
    match plan {
        LogicalPlan::Projection(projection)
            if projection.expr.iter().all(|output| output.try_as_col().is_some()) =>
        {
            find_left_join(&projection.input)
        }
        LogicalPlan::Join(join) if !has_volatile_expression(plan) => {
            Some(join).filter(|join| matches!(join.join_type, JoinType::Left | JoinType::LeftAnti))
        }
        _ => None,
    }
}
