//! The removal of a subquery's `ORDER BY` where no operator above it depends on that order.
//!
//! A sort merges all its rows on the coordinator, so every operator above it would run on one node.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, LogicalPlan};
use rumordb_sql::is_fence;

use super::SimpleCall;
use crate::distribute::{PlanningEnvironment, find_window_call};
use crate::estimate::estimate_plan;

/// Removes each sort of many rows in `plan` that has no limit and whose order is not part of the result.
///
/// The order of few rows is kept, since it costs little and often remains visible through a join.
pub(super) fn remove_unused_sorts(
    plan: LogicalPlan,
    environment: &PlanningEnvironment,
) -> Result<Transformed<LogicalPlan>> {
    remove_sorts(plan, true, environment)
}

#[recursive::recursive]
fn remove_sorts(
    plan: LogicalPlan,
    is_order_required: bool,
    environment: &PlanningEnvironment,
) -> Result<Transformed<LogicalPlan>> {
    if let LogicalPlan::Sort(sort) = &plan
        && !is_order_required
        && sort.fetch.is_none()
        && estimate_plan(&sort.input, environment.tables).row_count
            > environment.thresholds.rows_per_thread
    {
        let input = remove_sorts(LogicalPlan::clone(&sort.input), false, environment)?;
        return Ok(Transformed::yes(input.data));
    }
    let is_input_order_required = match &plan {
        LogicalPlan::Join(_) | LogicalPlan::Sort(_) => false,
        LogicalPlan::Aggregate(aggregate) => !aggregate.aggr_expr.iter().all(ignores_row_order),
        LogicalPlan::Window(window) => !window.window_expr.iter().all(has_sort_keys),
        LogicalPlan::Filter(_)
        | LogicalPlan::Projection(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Union(_)
        | LogicalPlan::Unnest(_) => is_order_required,
        _ => is_order_required || !is_fence(&plan),
    };
    plan.map_children(|input| remove_sorts(input, is_input_order_required, environment))
}

/// Floating-point sums count too, because no order of their rows is promised.
fn ignores_row_order(call: &Expr) -> bool {
    SimpleCall::parse(call).is_some()
}

fn has_sort_keys(call: &Expr) -> bool {
    find_window_call(call).is_some_and(|call| !call.params.order_by.is_empty())
}
