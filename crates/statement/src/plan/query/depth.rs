//! Bounds the depth of the expressions that the optimizer can build from a plan.
//!
//! The limits on a statement's text bound each expression by itself. The optimizer also substitutes
//! the expressions of one operator into those above it, across subqueries and `WITH` queries, and
//! later stages recurse over the result. So the depths along each path of the plan add up.

use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan};
use rumordb_sql::{convert_error, wrap_error};
use rumordb_types::SqlResult;

use crate::limits::{
    MAX_PLAN_DEPTH, MAX_PLAN_NODE_COUNT, MAX_SUBQUERY_STEP_COUNT, check_complexity,
};

/// The depth of `AND` or `OR`, whose chains are processed as lists.
const LOGICAL_OPERATOR_DEPTH: f64 = 0.2;
/// The operations of subqueries up to this depth do not count toward [`MAX_SUBQUERY_STEP_COUNT`].
const MAX_SHALLOW_SUBQUERY_DEPTH: u32 = 4;

/// Fails with SQLSTATE 54001 if `plan` is too deep or, with its `WITH` queries expanded, too large.
pub(super) fn check_plan_depth(plan: &LogicalPlan) -> SqlResult<()> {
    let depth = measure_plan(plan, 0, &mut PlanSize::default()).map_err(convert_error)?;
    check_complexity(depth as usize, MAX_PLAN_DEPTH, "nested operations, counted across subqueries")
}

#[derive(Default)]
struct PlanSize {
    node_count: usize,
    /// DataFusion validates an operation twice for each subquery around it, and cannot be cancelled.
    validation_step_count: usize,
}

fn measure_plan(plan: &LogicalPlan, subquery_depth: u32, size: &mut PlanSize) -> Result<f64> {
    size.node_count += 1;
    check_complexity(size.node_count, MAX_PLAN_NODE_COUNT, "plan operators").map_err(wrap_error)?;
    if subquery_depth > MAX_SHALLOW_SUBQUERY_DEPTH {
        let mut count_operation = || {
            size.validation_step_count += 1 << subquery_depth;
            let unit = "operations in nested subqueries, where each level doubles their count";
            check_complexity(size.validation_step_count, MAX_SUBQUERY_STEP_COUNT, unit)
                .map_err(wrap_error)?;
            Ok(TreeNodeRecursion::Continue)
        };
        count_operation()?;
        plan.apply_expressions(|expression| expression.apply(|_| count_operation()))?;
    }
    let (mut own_depth, mut input_depth) = (0.0, 0.0);
    plan.apply_expressions(|expression| {
        raise_maximum(&mut own_depth, measure_expression(expression))
    })?;
    let mut visit_input = |input: &LogicalPlan, subquery_depth| {
        raise_maximum(&mut input_depth, measure_plan(input, subquery_depth, size))
    };
    plan.apply_subqueries(|subquery| visit_input(subquery, subquery_depth + 1))?;
    plan.apply_children(|input| visit_input(input, subquery_depth))?;
    Ok(own_depth + input_depth)
}

fn measure_expression(expression: &Expr) -> Result<f64> {
    let mut depth = 0.0;
    expression.apply_children(|child| raise_maximum(&mut depth, measure_expression(child)))?;
    Ok(match expression {
        Expr::Alias(_) | Expr::Column(_) | Expr::Literal(..) => depth,
        Expr::BinaryExpr(binary) if binary.op.is_logic_operator() => depth + LOGICAL_OPERATOR_DEPTH,
        _ => depth + 1.0,
    })
}

fn raise_maximum(maximum: &mut f64, depth: Result<f64>) -> Result<TreeNodeRecursion> {
    *maximum = maximum.max(depth?);
    Ok(TreeNodeRecursion::Continue)
}
