//! Optimization fences: `OFFSET 0`, `WITH ... AS MATERIALIZED` and the security barriers of views.
//!
//! Users of PostgreSQL write them so that an outer condition, such as `value::int > 5`, sees only
//! the rows of the subquery. A fence is a `Limit` that keeps every row. It stops only the conditions
//! that can fail, and is removed once no such condition can reach it.
//!
//! A *barrier* is the fence around a view whose tables the reader may not read. No rule removes it,
//! so no later rewrite moves a join, an aggregate or an expression of the reader into the view.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{FetchType, Limit, LogicalPlan, SkipType, lit};
use datafusion::optimizer::{OptimizerConfig, OptimizerRule};

use super::Rewrite;
use super::expansion::is_expansion_fence;
use crate::fallibility::{can_fail_or_overflow, list_fallible_columns};

/// As a quoted name after `OFFSET`, it makes the query a barrier.
pub const BARRIER_MARKER: &str = "SECURITY BARRIER";
/// Likewise for an ordinary fence. Neither has an effect on a query that hides no row.
pub const FENCE_MARKER: &str = "VIEW FENCE";

/// Returns whether the root of `plan` is a `Limit` that keeps every row.
pub fn is_fence(plan: &LogicalPlan) -> bool {
    let LogicalPlan::Limit(limit) = plan else { return false };
    matches!(
        (limit.get_skip_type(), limit.get_fetch_type()),
        (Ok(SkipType::Literal(0)), Ok(FetchType::Literal(None)))
    )
}

/// Returns a barrier above `input`. Only this fence has a `fetch`, which is NULL.
pub(crate) fn build_barrier(input: LogicalPlan) -> LogicalPlan {
    let fetch = Some(Box::new(lit(ScalarValue::Int64(None))));
    LogicalPlan::Limit(Limit { skip: None, fetch, input: Arc::new(input) })
}

/// Returns whether the root of `plan` is a barrier.
pub fn is_barrier(plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::Limit(Limit { fetch: Some(_), .. })) && is_fence(plan)
}

/// Calls `apply_rule` unless it would remove a fence, or merge one that must stay with another limit.
pub(super) fn preserve_fence(
    plan: LogicalPlan,
    apply_rule: &Rewrite,
) -> Result<Transformed<LogicalPlan>> {
    if is_fence(&plan) || plan.inputs().into_iter().any(is_expansion_fence) {
        Ok(Transformed::no(plan))
    } else {
        apply_rule(plan)
    }
}

/// Runs after `push_down_filter`, and removes each fence that has no condition left to stop.
#[derive(Debug)]
pub(super) struct RemoveUnusedFences;

impl OptimizerRule for RemoveUnusedFences {
    fn name(&self) -> &str {
        "remove_unused_fences"
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        _config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        match plan.exists(|node| Ok(is_fence(node)))? {
            true => remove_unused_fences(plan, OuterConditions::default()),
            false => Ok(Transformed::no(plan)),
        }
    }
}

/// The conditions above an operator. A later pass can move them down, after it has removed an unused
/// window or simplified a join.
#[derive(Clone, Copy, Default)]
struct OuterConditions {
    has_condition: bool,
    has_fallible_condition: bool,
}

#[recursive::recursive]
fn remove_unused_fences(
    plan: LogicalPlan,
    mut outer: OuterConditions,
) -> Result<Transformed<LogicalPlan>> {
    let is_unused = is_fence(&plan)
        && !(is_barrier(&plan)
            || is_expansion_fence(&plan)
            || outer.has_fallible_condition
            || outer.has_condition
                && list_fallible_columns(&plan, can_fail_or_overflow).contains(&true));
    match &plan {
        LogicalPlan::Limit(limit) if is_unused => {
            let input = remove_unused_fences(LogicalPlan::clone(&limit.input), outer)?;
            return Ok(Transformed::yes(input.data));
        }
        // What is left above an aggregate reads its results, and stays there.
        LogicalPlan::Filter(filter) if !matches!(*filter.input, LogicalPlan::Aggregate(_)) => {
            outer.has_condition = true;
            outer.has_fallible_condition |=
                can_fail_or_overflow(&filter.predicate, filter.input.schema());
        }
        LogicalPlan::Join(join) if let Some(condition) = &join.filter => {
            let schema = join.left.schema().join(join.right.schema());
            outer.has_condition = true;
            outer.has_fallible_condition |=
                schema.ok().is_none_or(|schema| can_fail_or_overflow(condition, &schema));
        }
        _ => {}
    }
    plan.map_children(|input| remove_unused_fences(input, outer))
}
