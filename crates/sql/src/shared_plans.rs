//! Makes the copies of a subplan return the same rows.
//!
//! The binder copies a common table expression for each reference, and the outer input of some
//! correlated subqueries. That is wrong for an operator whose result is random or depends on the
//! order of its input. A window function gets a total order, and any other runs only once.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::execution::SessionState;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, WindowFrameUnits,
};

use crate::binder::is_uncorrelated;
use crate::{is_fence, remove_unused_columns};

/// `materialize` runs a plan and returns a scan of its rows, or the plan if it cannot run by itself.
pub fn stabilize_shared_plans(
    plan: LogicalPlan,
    state: &SessionState,
    materialize: &dyn Fn(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<LogicalPlan> {
    let mut counts = count_unstable_nodes(&plan);
    counts.retain(|_, count| *count > 1);
    if counts.is_empty() {
        return Ok(plan);
    }
    let replacements = counts.into_keys().map(|node| (node, None)).collect();
    Ok(Stabilizer { state, materialize, replacements }.rewrite_node(plan)?.data)
}

/// Returns the aggregate that has one group for each row of `plan`, with only projections above it.
pub fn find_root_aggregate(plan: &LogicalPlan) -> Option<&Aggregate> {
    match plan {
        LogicalPlan::Aggregate(aggregate) => Some(aggregate),
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {
            find_root_aggregate(plan.inputs()[0])
        }
        _ if is_fence(plan) => find_root_aggregate(plan.inputs()[0]),
        _ => None,
    }
}

/// Returns whether two runs of `plan` on the same rows can return different rows.
pub fn is_nondeterministic(plan: &LogicalPlan) -> bool {
    let lists_values = |part: &Expr| {
        Ok(
            matches!(part, Expr::AggregateFunction(call) if matches!(call.func.name(), "array_agg" | "string_agg")),
        )
    };
    let search = plan.apply_with_subqueries(|node| {
        let is_unstable = must_run_once(node)
            || projects_windows(node)
            || node.expressions().iter().any(|output| output.exists(lists_values).unwrap_or(true));
        Ok(if is_unstable { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    !matches!(search, Ok(TreeNodeRecursion::Continue))
}

/// Counts the copies of each operator that can compute different results from the same rows.
pub(crate) fn count_unstable_nodes(plan: &LogicalPlan) -> HashMap<LogicalPlan, usize> {
    let mut counts = HashMap::new();
    let _ = plan.apply_with_subqueries(|node| {
        if must_run_once(node) || projects_windows(node) {
            *counts.entry(node.clone()).or_default() += 1;
        }
        Ok(TreeNodeRecursion::Continue)
    });
    counts
}

struct Stabilizer<'a> {
    state: &'a SessionState,
    materialize: &'a dyn Fn(LogicalPlan) -> Result<LogicalPlan>,
    /// Each unstable node that has copies, with its replacement once that is known.
    replacements: HashMap<LogicalPlan, Option<LogicalPlan>>,
}

impl Stabilizer<'_> {
    #[recursive::recursive]
    fn rewrite_node(&mut self, node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        let original = match self.replacements.get(&node) {
            Some(Some(replacement)) => return Ok(Transformed::yes(replacement.clone())),
            entry => entry.map(|_| node.clone()),
        };
        let rewritten = node
            .map_subqueries(|subquery| self.rewrite_node(subquery))?
            .transform_data(|node| node.map_children(|input| self.rewrite_node(input)))?;
        let Some(original) = original else { return Ok(rewritten) };
        let replacement = match rewritten.data {
            node if !is_uncorrelated(&node) => node,
            node if must_run_once(&node) => (self.materialize)(node)?,
            // Pruning merges projections, and would remove a column that only a subquery reads.
            node if has_outer_reference(&node)? => node.transform_up(break_ties)?.data,
            node => {
                let pruned = remove_unused_columns(node, self.state)?;
                pruned.transform_up(break_ties)?.data
            }
        };
        self.replacements.insert(original, Some(replacement.clone()));
        Ok(Transformed::yes(replacement))
    }
}

fn has_outer_reference(plan: &LogicalPlan) -> Result<bool> {
    use TreeNodeRecursion::{Continue, Stop};
    let search = plan.apply_with_subqueries(|node| {
        Ok(if node.contains_outer_reference() { Stop } else { Continue })
    })?;
    Ok(search == Stop)
}

fn must_run_once(node: &LogicalPlan) -> bool {
    let is_unstable = |expression: &Expr| match expression {
        Expr::AggregateFunction(call) => {
            let is_float = |argument: &Expr| {
                argument.get_type(node.inputs()[0].schema()).is_ok_and(|found| found.is_floating())
            };
            !matches!(call.func.name(), "array_agg" | "count" | "grouping" | "max" | "min")
                && call.params.args.iter().any(is_float)
        }
        _ => expression.is_volatile_node(),
    };
    matches!(node, LogicalPlan::Limit(_)) && !is_fence(node)
        || node
            .expressions()
            .iter()
            .any(|expression| expression.exists(|part| Ok(is_unstable(part))).unwrap_or_default())
}

fn projects_windows(node: &LogicalPlan) -> bool {
    matches!(node, LogicalPlan::Projection(projection) if matches!(*projection.input, LogicalPlan::Window(_)))
}

/// Adds all input columns to the order of the window functions that tell peers apart.
fn break_ties(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Window(window) = &node else { return Ok(Transformed::no(node)) };
    let add_keys = |mut part: Expr| {
        if let Expr::WindowFunction(call) = &mut part
            && distinguishes_peers(call)
        {
            for column in window.input.schema().columns().into_iter().map(Expr::Column) {
                if !call.params.partition_by.contains(&column)
                    && call.params.order_by.iter().all(|key| key.expr != column)
                {
                    call.params.order_by.push(column.sort(true, false));
                }
            }
        }
        Ok(Transformed::yes(part))
    };
    let calls =
        window.window_expr.iter().map(|call| Ok(call.clone().transform_down(add_keys)?.data));
    let input = Arc::unwrap_or_clone(window.input.clone());
    LogicalPlanBuilder::new(LogicalPlanBuilder::window_plan(
        input,
        calls.collect::<Result<Vec<_>>>()?,
    )?)
    .project(window.schema.columns().into_iter().map(Expr::Column))?
    .build()
    .map(Transformed::yes)
}

fn distinguishes_peers(call: &WindowFunction) -> bool {
    let frame = &call.params.window_frame;
    match call.fun.name() {
        "rank" | "dense_rank" | "percent_rank" | "cume_dist" => false,
        "row_number" | "ntile" | "lag" | "lead" => {
            frame.units == WindowFrameUnits::Rows || frame.free_range()
        }
        name if name.starts_with("framed_") => true,
        "first_value" if frame.start_bound.is_unbounded() && frame.free_range() => true,
        "first_value" | "last_value" | "nth_value" => frame.units == WindowFrameUnits::Rows,
        _ => {
            frame.units == WindowFrameUnits::Rows
                && !(frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded())
        }
    }
}
