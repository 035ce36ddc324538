//! Optimization fences: `OFFSET 0` and `WITH ... AS MATERIALIZED`.
//!
//! Users of PostgreSQL write them so that an outer condition, such as `value::int > 5`, sees only
//! the rows of the subquery. A fence is a `Limit` that keeps every row. It stops only the conditions
//! that can fail, and is removed if it has stopped none.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{FetchType, LogicalPlan, SkipType};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

use super::Rewrite;

/// Returns whether the root of `plan` is a `Limit` that keeps every row.
pub fn is_fence(plan: &LogicalPlan) -> bool {
    let LogicalPlan::Limit(limit) = plan else { return false };
    matches!(
        (limit.get_skip_type(), limit.get_fetch_type()),
        (Ok(SkipType::Literal(0)), Ok(FetchType::Literal(None)))
    )
}

pub(super) fn eliminate_limit(
    plan: LogicalPlan,
    apply_rule: &Rewrite,
) -> Result<Transformed<LogicalPlan>> {
    if is_fence(&plan) { Ok(Transformed::no(plan)) } else { apply_rule(plan) }
}

/// Runs after `push_down_filter`, and removes each fence that is not the input of a filter.
#[derive(Debug)]
pub(super) struct RemoveUnusedFences;

impl OptimizerRule for RemoveUnusedFences {
    fn name(&self) -> &str {
        "remove_unused_fences"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        _config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        if matches!(plan, LogicalPlan::Filter(_)) || !plan.inputs().into_iter().any(is_fence) {
            return Ok(Transformed::no(plan));
        }
        plan.map_children(|input| match input {
            LogicalPlan::Limit(limit) if is_fence(&input) => {
                Ok(Transformed::yes(Arc::unwrap_or_clone(limit.input)))
            }
            _ => Ok(Transformed::no(input)),
        })
    }
}
