//! The `ORDER BY` of a subquery or a view that is the only table of a query.
//!
//! PostgreSQL reads such a table in its order. A distributed plan does not, so the keys move to
//! whatever depends on that order: an aggregate, a window function, `DISTINCT ON` or the result.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, SortExpr, WindowFrameUnits};

/// If `plan` is ordered, returns a plan that also has the columns of the sort keys, and those keys.
pub(super) fn expose_order(plan: &LogicalPlan) -> Result<Option<(LogicalPlan, Vec<SortExpr>)>> {
    Ok(match plan {
        LogicalPlan::Sort(sort) => Some((LogicalPlan::clone(&sort.input), sort.expr.clone())),
        LogicalPlan::Limit(limit) => expose_order(&limit.input)?
            .filter(|(input, _)| input.schema().columns() == plan.schema().columns())
            .map(|(_, keys)| (plan.clone(), keys)),
        LogicalPlan::Projection(projection) if projection.expr.iter().all(is_column) => {
            let Some((input, keys)) = expose_order(&projection.input)? else { return Ok(None) };
            let mut columns = input.schema().columns();
            columns.retain(|column| {
                !projection.schema.has_column(column)
                    && keys.iter().any(|key| key.expr.column_refs().contains(column))
            });
            let outputs =
                projection.expr.iter().cloned().chain(columns.into_iter().map(Expr::Column));
            Some((LogicalPlanBuilder::new(input).project(outputs)?.build()?, keys))
        }
        _ => None,
    })
}

fn is_column(output: &Expr) -> bool {
    match output {
        Expr::Alias(alias) => is_column(&alias.expr),
        _ => output.try_as_col().is_some(),
    }
}

/// Limits the rows of `plan` below the projection that removes its sort keys, if it has one.
pub(super) fn limit_rows(
    plan: LogicalPlan,
    skip_count: usize,
    fetch_count: Option<usize>,
) -> Result<LogicalPlan> {
    insert_limit(plan, |input| {
        LogicalPlanBuilder::new(input).limit(skip_count, fetch_count)?.build()
    })
}

/// Like [`limit_rows`], with the operator that `build_limit` returns.
pub(super) fn insert_limit(
    plan: LogicalPlan,
    build_limit: impl FnOnce(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<LogicalPlan> {
    match plan {
        LogicalPlan::Projection(projection)
            if matches!(*projection.input, LogicalPlan::Sort(_))
                && projection.expr.iter().all(|output| output.try_as_col().is_some()) =>
        {
            LogicalPlanBuilder::new(build_limit(Arc::unwrap_or_clone(projection.input))?)
                .project(projection.expr)?
                .build()
        }
        _ => build_limit(plan),
    }
}

/// Gives `keys` to the aggregates in `expression` that depend on the order of their rows and state
/// none, and to such window functions unless `is_grouped`.
pub(super) fn order_calls(
    expression: &mut Expr,
    keys: &[SortExpr],
    is_grouped: bool,
) -> Result<()> {
    let order_call = |mut part: Expr| {
        match &mut part {
            Expr::AggregateFunction(call)
                if matches!(call.func.name(), "array_agg" | "string_agg")
                    && !call.params.distinct
                    && call.params.order_by.is_empty() =>
            {
                call.params.order_by = keys.to_vec();
            }
            Expr::WindowFunction(call)
                if !is_grouped
                    && !matches!(
                        call.fun.name(),
                        "rank" | "dense_rank" | "percent_rank" | "cume_dist"
                    )
                    && call.params.window_frame.units == WindowFrameUnits::Rows
                    && call.params.order_by.is_empty() =>
            {
                call.params.order_by = keys.to_vec();
            }
            _ => return Ok(Transformed::no(part)),
        }
        Ok(Transformed::yes(super::aggregate_call::sort_string_aggregate(part)))
    };
    *expression = std::mem::take(expression).transform_up(order_call)?.data;
    Ok(())
}
