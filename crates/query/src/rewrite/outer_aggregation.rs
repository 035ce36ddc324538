//! An aggregate over `items LEFT JOIN sales` whose keys are columns of `items`.
//!
//! If each function ignores the rows that the join pads with NULLs, those rows only make their groups
//! exist. The functions are then computed over the inner join, which a fused scan can run, and the
//! groups of `items` alone are left-joined to the result.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, NullEquality, Result};
use datafusion::logical_expr::{
    Aggregate, Expr, Join, JoinType, LogicalPlan, LogicalPlanBuilder, build_join_schema,
};
use itertools::Itertools;
use rumordb_sql::{has_volatile_expression, match_arithmetic};

use super::RewriteContext;
use super::two_level::{SimpleCall, has_grouping_sets, inline_projections, restore_columns};
use crate::distribute::is_repeatable;
use crate::estimate::{estimate_group_count, estimate_plan};

/// The padded input has this many times the rows of the other, and that this many times the groups.
const MIN_ROW_RATIO: f64 = 2.0;

pub(super) fn aggregate_inner_joins(
    plan: LogicalPlan,
    context: &RewriteContext,
) -> Result<Transformed<LogicalPlan>> {
    plan.transform_up(|node| {
        let LogicalPlan::Aggregate(aggregate) = &node else { return Ok(Transformed::no(node)) };
        Ok(rewrite_aggregate(aggregate, context)?.map_or(Transformed::no(node), Transformed::yes))
    })
}

fn rewrite_aggregate(
    aggregate: &Aggregate,
    context: &RewriteContext,
) -> Result<Option<LogicalPlan>> {
    let (input @ LogicalPlan::Join(join), expressions) = inline_projections(aggregate)? else {
        return Ok(None);
    };
    let (preserved, padded) = match join.join_type {
        JoinType::Left => (&join.left, &join.right),
        JoinType::Right => (&join.right, &join.left),
        _ => return Ok(None),
    };
    let (keys, calls) = expressions.split_at(aggregate.group_expr.len());
    let parse_call = |call| {
        SimpleCall::parse(call).filter(|call| is_null_if_padded(call.argument, padded.schema()))
    };
    let Some(parsed_calls) = calls.iter().map(parse_call).collect::<Option<Vec<_>>>() else {
        return Ok(None);
    };
    if keys.is_empty()
        || calls.is_empty()
        || has_grouping_sets(aggregate)
        || keys.iter().flat_map(Expr::column_refs).any(|column| padded.schema().has_column(column))
        || has_volatile_expression(input)
        || !is_repeatable(preserved)
    {
        return Ok(None);
    }
    let estimate = estimate_plan(preserved, context.environment.tables);
    let group_count = estimate_group_count(
        &estimate.estimate_expressions(keys, preserved.schema()),
        estimate.row_count,
    );
    let padded_row_count = estimate_plan(padded, context.environment.tables).row_count;
    if padded_row_count
        < context.environment.thresholds.rows_per_thread.max(MIN_ROW_RATIO * estimate.row_count)
        || estimate.row_count < MIN_ROW_RATIO * group_count
    {
        return Ok(None);
    }
    let rename = |outputs: &[Expr]| {
        outputs
            .iter()
            .map(|output| output.clone().unalias().alias(context.generate_name("output")))
            .collect_vec()
    };
    let schema =
        build_join_schema(join.left.schema(), join.right.schema(), &JoinType::Inner)?.into();
    let matches = LogicalPlan::Join(Join { join_type: JoinType::Inner, schema, ..join.clone() });
    let results =
        LogicalPlan::Aggregate(Aggregate::try_new(Arc::new(matches), rename(keys), rename(calls))?);
    let groups =
        LogicalPlan::Aggregate(Aggregate::try_new(preserved.clone(), rename(keys), Vec::new())?);
    let (group_keys, mut result_keys) = (groups.schema().columns(), results.schema().columns());
    let count_flags = parsed_calls.iter().map(|call| call.get_name() == "count");
    let values = result_keys.split_off(keys.len()).into_iter().zip(count_flags);
    let values = group_keys.iter().map(|key| (key.clone(), false)).chain(values);
    let values = values.map(|(column, is_count)| (Expr::Column(column), is_count)).collect_vec();
    let joined = LogicalPlanBuilder::new(groups).join_detailed(
        results,
        JoinType::Left,
        (group_keys, result_keys),
        None,
        NullEquality::NullEqualsNull,
    )?;
    restore_columns(aggregate, joined.build()?, values.into_iter()).map(Some)
}

/// Returns whether `expression` is NULL if all columns of `padded` are.
fn is_null_if_padded(expression: &Expr, padded: &DFSchema) -> bool {
    match (expression, match_arithmetic(expression)) {
        (Expr::Column(column), _) => padded.has_column(column),
        (Expr::Alias(alias), _) => is_null_if_padded(&alias.expr, padded),
        (Expr::Cast(cast), _) => is_null_if_padded(&cast.expr, padded),
        (_, Some((left, _, right))) => {
            is_null_if_padded(left, padded) || is_null_if_padded(right, padded)
        }
        _ => false,
    }
}
