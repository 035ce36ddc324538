//! Guards for the rule `push_down_filter`.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::functions::expr_fn::coalesce;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, Filter, LogicalPlan, Operator};

use super::expansion::{is_expansion_fence, list_column_sizes};
use super::join_conditions::{hide_fallible_keys, hide_volatile_conditions};
use super::{Rewrite, add_filter, is_barrier, is_fence, partition_conditions};
use crate::binder::is_identity_window;
use crate::fallibility::{
    can_fail, can_fail_or_overflow, can_reveal_row, list_fallible_columns, reads_fallible_column,
};

pub(super) fn push_down_filter(
    mut plan: LogicalPlan,
    apply_rule: &Rewrite,
) -> Result<Transformed<LogicalPlan>> {
    if let LogicalPlan::Filter(filter) = &mut plan {
        while let LogicalPlan::Filter(inner) = &*filter.input {
            filter.predicate = inner.predicate.clone().and(std::mem::take(&mut filter.predicate));
            filter.input = inner.input.clone();
        }
        if has_grand_total(&filter.input) {
            return Ok(Transformed::no(plan));
        }
        if is_fence(&filter.input) {
            return push_through_fence(filter).map(Transformed::yes);
        }
        if let LogicalPlan::Window(window) = &*filter.input
            && is_identity_window(window)
            && filter
                .predicate
                .column_refs()
                .iter()
                .all(|key| window.input.schema().has_column(key))
        {
            let mut window = window.clone();
            filter.input = window.input;
            window.input = Arc::new(plan);
            return Ok(Transformed::yes(LogicalPlan::Window(window)));
        }
        keep_casts_after_guards(filter);
    }
    hide_volatile_conditions(plan, &|plan| hide_fallible_keys(plan, apply_rule))
}

/// The rule moves a condition without columns below an aggregation, also below one that returns a
/// row for an empty input.
fn has_grand_total(plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::Aggregate(aggregate) if matches!(aggregate.group_expr[..], [] | [Expr::GroupingSet(_)]))
}

/// Moves the conditions of `filter` that cannot fail below its input, which is a fence.
fn push_through_fence(filter: &Filter) -> Result<LogicalPlan> {
    let (fallible, mut others) = partition_at_fence(Some(filter.predicate.clone()), &filter.input);
    let fence = Arc::unwrap_or_clone(filter.input.clone())
        .map_children(|input| add_filter(input, others.take()).map(Transformed::yes))?;
    add_filter(fence.data, fallible)
}

/// Splits the conjunction `predicate` into the conditions that `fence` stops and the others.
pub(crate) fn partition_at_fence(
    predicate: Option<Expr>,
    fence: &LogicalPlan,
) -> (Option<Expr>, Option<Expr>) {
    let is_fallible = if is_barrier(fence) { can_reveal_row } else { can_fail_or_overflow };
    let (schema, mut columns) = (fence.schema(), list_fallible_columns(fence, is_fallible));
    if is_expansion_fence(fence) {
        let sizes = list_column_sizes(fence);
        columns.iter_mut().zip(sizes).for_each(|(is_stopped, size)| *is_stopped |= size > 1);
    }
    partition_conditions(predicate, |condition| {
        is_fallible(condition, schema) || reads_fallible_column(condition, schema, &columns)
    })
}

/// The rule moves the conditions without a call to the front, which would run the cast of
/// `abs(x) < 100 AND x::smallint > 0` before its guard. Such a condition is wrapped in a `coalesce`
/// with one argument, which `simplify_expressions` removes again.
fn keep_casts_after_guards(filter: &mut Filter) {
    let has_call = |condition: &Expr| {
        use Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
        let is_call = |part: &Expr| match part {
            Expr::BinaryExpr(binary) => {
                Ok(matches!(binary.op, RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch))
            }
            _ => Ok(matches!(part, Expr::ScalarFunction(_) | Expr::Like(_))),
        };
        condition.exists(is_call).unwrap_or(true)
    };
    let conditions = split_conjunction(&filter.predicate);
    let Some(first_index) = conditions.iter().copied().position(has_call) else { return };
    let is_misplaced = |index: usize| {
        index > first_index
            && !has_call(conditions[index])
            && can_fail(conditions[index], filter.input.schema())
    };
    if (0..conditions.len()).any(is_misplaced) {
        let wrapped =
            conditions.iter().enumerate().map(|(index, &condition)| match is_misplaced(index) {
                true => coalesce(vec![condition.clone()]),
                false => condition.clone(),
            });
        filter.predicate = conjunction(wrapped).unwrap_or_default();
    }
}
