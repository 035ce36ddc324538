//! The safe part of DataFusion's physical rule `ProjectionPushdown`.
//!
//! That rule also computes expressions earlier: below the filter or the limit that guards them, and,
//! for a part of a join condition, outside its `CASE`. They then fail on rows that the query excludes.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::{HashJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::projection::{
    ProjectionExec, remove_unnecessary_projections, try_embed_projection,
};

/// Drops each unused column as early as possible, and moves no computed expression.
#[derive(Debug)]
pub struct PushDownColumnSelection;

impl PhysicalOptimizerRule for PushDownColumnSelection {
    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        _config: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(plan.transform_down(push_down_projection)?.data)
    }

    fn name(&self) -> &str {
        "push_down_column_selection"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

fn push_down_projection(
    node: Arc<dyn ExecutionPlan>,
) -> Result<Transformed<Arc<dyn ExecutionPlan>>> {
    let Some(projection) = node.downcast_ref::<ProjectionExec>() else {
        return Ok(Transformed::no(node));
    };
    if only_selects_columns(projection) {
        return remove_unnecessary_projections(node);
    }
    // The expressions stay above the input, which omits the columns that they do not read.
    let input = projection.input();
    let narrowed = if let Some(join) = input.downcast_ref::<HashJoinExec>() {
        try_embed_projection(projection, join)?
    } else if let Some(join) = input.downcast_ref::<NestedLoopJoinExec>() {
        try_embed_projection(projection, join)?
    } else if let Some(filter) = input.downcast_ref::<FilterExec>() {
        try_embed_projection(projection, filter)?
    } else {
        None
    };
    Ok(narrowed.map_or(Transformed::no(node), Transformed::yes))
}

/// Also tests the projections directly below `projection`, with which DataFusion merges it.
fn only_selects_columns(projection: &ProjectionExec) -> bool {
    projection.expr().iter().all(|output| output.expr.is::<Column>())
        && projection.input().downcast_ref().is_none_or(only_selects_columns)
}
