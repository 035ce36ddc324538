//! The condition that restricts the domain of a guarded subquery. It evaluates the guards a second time.

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, when};
use itertools::Itertools;

use super::decorrelation::{can_subquery_fail, find_subquery};
use super::subquery::find_scalar_query;
use crate::fallibility::can_fail;
use crate::is_nondeterministic;

/// A condition that holds wherever an expression is evaluated.
#[derive(Clone)]
pub(super) struct Guard {
    pub(super) condition: Expr,
    /// False for an operand of `AND` or `OR`, for which PostgreSQL defines no order of evaluation.
    pub(super) is_ordered: bool,
}

/// Returns the condition that `guards` hold, without those that cannot be evaluated again.
pub(super) fn build_domain_guard(guards: &[Guard], schema: &DFSchema) -> Result<Option<Expr>> {
    let depths =
        guards.iter().map(|guard| compute_guard_depth(&guard.condition, schema)).collect_vec();
    // Each level triples the plan. Only the first branches of a long `CASE` get a second one.
    let mut remaining_depth = if depths.iter().sum::<usize>() == 2 { 2 } else { 1 };
    let (mut conditions, mut has_omission) = (Vec::new(), false);
    for (Guard { condition, .. }, depth) in guards.iter().zip(depths) {
        // An omitted guard may be what keeps a later one from failing.
        let is_unprotected = has_omission && (depth > 0 || can_fail(condition, schema));
        if depth > remaining_depth
            || is_unprotected
            || condition.contains_outer()
            || !is_deterministic(condition)
        {
            has_omission = true;
        } else {
            remaining_depth -= depth;
            conditions.push(condition.clone());
        }
    }
    let Some(last) = conditions.pop() else { return Ok(None) };
    // Unlike `AND`, `CASE` evaluates its operands in order.
    conditions.into_iter().try_rfold(last, |rest, guard| when(guard, rest).end()).map(Some)
}

/// Returns the length of the longest chain of fallible subqueries in `expression` that guard each other.
#[recursive::recursive]
fn compute_guard_depth(expression: &Expr, schema: &DFSchema) -> usize {
    let is_fallible = find_subquery(expression)
        .is_some_and(|found| can_subquery_fail(&found.subquery))
        || matches!(expression, Expr::InSubquery(test) if can_fail(&test.expr, schema));
    let mut depths = vec![usize::from(is_fallible)];
    let _ = expression.apply_children(|operand| {
        depths.push(compute_guard_depth(operand, schema));
        Ok(TreeNodeRecursion::Continue)
    });
    match expression {
        Expr::BinaryExpr(BinaryExpr { op: Operator::And | Operator::Or, .. }) | Expr::Case(_) => {
            depths.into_iter().sum()
        }
        Expr::ScalarFunction(call) if call.name() == "coalesce" => depths.into_iter().sum(),
        _ => depths.into_iter().max().unwrap_or_default(),
    }
}

fn is_deterministic(expression: &Expr) -> bool {
    let search = expression.apply(|part| {
        // The order of the list that collects the rows of a scalar subquery has no effect.
        let plan = find_scalar_query(part).or_else(|| Some(&*find_subquery(part)?.subquery));
        Ok(match plan {
            _ if part.is_volatile_node() => TreeNodeRecursion::Stop,
            Some(plan) if is_nondeterministic(plan) => TreeNodeRecursion::Stop,
            Some(_) if matches!(part, Expr::ScalarFunction(_)) => TreeNodeRecursion::Jump,
            _ => TreeNodeRecursion::Continue,
        })
    });
    !matches!(search, Ok(TreeNodeRecursion::Stop) | Err(_))
}
