//! Turns `key NOT IN (large subquery)` into an ordinary anti join, which a hash shuffle can run.
//!
//! A NULL on either side is compared with all rows of the other, so the join itself needs the whole
//! subquery in each task. A first pass counts the rows and the NULLs of the subquery instead.

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{NullEquality, Result};
use datafusion::functions_aggregate::count::count;
use datafusion::logical_expr::{Expr, Join, JoinType, LogicalPlan, LogicalPlanBuilder, lit};

use super::RewriteContext;
use crate::distribute::is_repeatable;
use crate::estimate::estimate_plan;

/// A smaller subquery, in multiples of the rows for one thread, is not worth a second pass.
const MIN_THREAD_LOAD: f64 = 10.0;

pub(super) fn remove_null_aware_joins(
    plan: LogicalPlan,
    context: &RewriteContext,
) -> Result<Transformed<LogicalPlan>> {
    plan.transform_up(|node| match &node {
        LogicalPlan::Join(join) if let Some(plan) = rewrite_join(join, context)? => {
            Ok(Transformed::yes(plan))
        }
        _ => Ok(Transformed::no(node)),
    })
}

fn rewrite_join(join: &Join, context: &RewriteContext) -> Result<Option<LogicalPlan>> {
    let ([(left_key, right_key)], None, JoinType::LeftAnti, true) =
        (&join.on[..], &join.filter, join.join_type, join.null_aware)
    else {
        return Ok(None);
    };
    let environment = context.environment;
    let min_row_count = MIN_THREAD_LOAD * environment.thresholds.rows_per_thread;
    if estimate_plan(&join.right, environment.tables).row_count < min_row_count
        || !is_repeatable(&join.right)
        || left_key.is_volatile()
        || right_key.is_volatile()
    {
        return Ok(None);
    }
    let calls = [count(lit(1_i64)).alias("row_count"), count(right_key.clone()).alias("key_count")];
    let counts =
        LogicalPlanBuilder::from(join.right.clone()).aggregate(Vec::<Expr>::new(), calls)?;
    let batches = context.rewrite_and_run(counts.build()?)?;
    let Some(batch) = batches.iter().find(|batch| batch.num_rows() > 0) else { return Ok(None) };
    let [row_count, key_count] =
        [0, 1].map(|index| batch.column(index).as_primitive::<Int64Type>().value(0));
    let left = LogicalPlanBuilder::from(join.left.clone());
    Ok(Some(match row_count {
        0 => left.build()?,
        _ if key_count < row_count => left.filter(lit(false))?.build()?,
        _ => LogicalPlan::Join(Join {
            left: left.filter(left_key.clone().is_not_null())?.build()?.into(),
            null_aware: false,
            null_equality: NullEquality::NullEqualsNothing,
            ..join.clone()
        }),
    }))
}
