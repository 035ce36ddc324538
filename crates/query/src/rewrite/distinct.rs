//! Duplicate removal as a `GROUP BY`, which is spread over the nodes by the hash of the values.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{NullEquality, Result};
use datafusion::logical_expr::{Aggregate, Expr, JoinType, LogicalPlan, when};
use itertools::Itertools;
use rumordb_sql::may_distinguish_zeros;

use super::RewriteContext;
use super::two_level::{SimpleCall, UpperCall, build_upper_level, has_grouping_sets, refer_to};
use crate::distribute::PlanningEnvironment;
use crate::estimate::estimate_plan;

/// Removes the duplicates of the inner input of each semi, anti and mark join, if it has many or if
/// they are those of a heavy hitter.
pub(super) fn deduplicate_inner_inputs(
    plan: LogicalPlan,
    context: &RewriteContext,
) -> Result<Transformed<LogicalPlan>> {
    plan.transform_up(|node| {
        let LogicalPlan::Join(mut join) = node else { return Ok(Transformed::no(node)) };
        let needs_null_keys = join.null_aware || join.null_equality == NullEquality::NullEqualsNull;
        let inner = match join.join_type {
            JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark => &mut join.right,
            JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark => &mut join.left,
            _ => return Ok(Transformed::no(LogicalPlan::Join(join))),
        };
        let mut estimate = estimate_plan(inner, context.environment.tables);
        if let ([key], false) = (&mut estimate.columns[..], needs_null_keys) {
            key.null_fraction = 0.0;
        }
        let is_reduced =
            context.is_combiner_useful(&estimate.columns, estimate.row_count, estimate.row_count);
        let PlanningEnvironment { settings, thresholds, layout, .. } = context.environment;
        let task_count = layout.partitions.len() as f64;
        let is_skewed = settings.skew_handling
            && estimate.row_count >= thresholds.rows_per_thread
            && matches!(&estimate.columns[..], [key] if key.get_top_fraction() * task_count > 0.5);
        let is_deduplicated = !estimate.columns.is_empty()
            && (is_reduced || is_skewed)
            && !join
                .on
                .iter()
                .flat_map(|(left, right)| [left, right])
                .chain(&join.filter)
                .any(|condition| may_distinguish_zeros(condition, inner.schema()));
        if is_deduplicated {
            let columns = inner.schema().columns().into_iter().map(Expr::Column).collect();
            *inner = Arc::new(LogicalPlan::Aggregate(Aggregate::try_new(
                inner.clone(),
                columns,
                Vec::new(),
            )?));
        }
        Ok(Transformed::new_transformed(LogicalPlan::Join(join), is_deduplicated))
    })
}

/// Splits each large aggregate whose `DISTINCT` functions have one argument into two levels. The
/// lower one also groups by that argument, so no node collects all values of a group.
pub(super) fn split_distinct_aggregates(
    plan: LogicalPlan,
    context: &RewriteContext,
) -> Result<LogicalPlan> {
    let rewritten = plan.transform_up(|node| {
        if let LogicalPlan::Aggregate(aggregate) = &node
            && let Some(calls) =
                aggregate.aggr_expr.iter().map(SimpleCall::parse).collect::<Option<Vec<_>>>()
            && let distinct_calls = calls.iter().filter(|call| call.call.params.distinct)
            && let Ok(Some(value)) =
                distinct_calls.map(|call| build_filtered_argument(call).ok()).all_equal_value()
            && !has_grouping_sets(aggregate)
            && estimate_plan(&aggregate.input, context.environment.tables).row_count
                >= context.environment.thresholds.rows_per_thread
        {
            return Ok(Transformed::yes(split_aggregate(aggregate, &calls, value)?));
        }
        Ok(Transformed::no(node))
    })?;
    Ok(rewritten.data)
}

fn split_aggregate(
    aggregate: &Aggregate,
    calls: &[SimpleCall],
    value: Expr,
) -> Result<LogicalPlan> {
    let name_key = |index| format!("key_{index}");
    let keys = aggregate.group_expr.iter().enumerate();
    let keys = keys.map(|(index, key)| key.clone().unalias().alias(name_key(index)));
    let lower_keys = keys.chain([value.alias("value")]).collect();
    let (mut partials, mut upper_calls) = (Vec::new(), Vec::new());
    for call in calls {
        upper_calls.push(if call.call.params.distinct {
            UpperCall { function: call.apply_to(refer_to("value")), is_count: false }
        } else {
            let name = format!("partial_{}", partials.len());
            partials.push(Expr::AggregateFunction(call.call.clone()).alias(&name));
            call.merge_partials(refer_to(&name))
        });
    }
    let lower =
        LogicalPlan::Aggregate(Aggregate::try_new(aggregate.input.clone(), lower_keys, partials)?);
    let upper_keys =
        (0..aggregate.group_expr.len()).map(|index| refer_to(&name_key(index))).collect();
    build_upper_level(aggregate, lower, upper_keys, upper_calls)
}

/// Returns the argument of `call`, or NULL in the rows that its `FILTER` excludes.
fn build_filtered_argument(call: &SimpleCall) -> Result<Expr> {
    match &call.call.params.filter {
        Some(filter) => when(filter.as_ref().clone(), call.argument.clone()).end(),
        None => Ok(call.argument.clone()),
    }
}
