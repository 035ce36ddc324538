//! Guards for the rules that move or copy the conditions of a join.

use std::collections::HashSet;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{NullEquality, Result};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, Join, LogicalPlan};

use super::{Rewrite, partition_conditions};

/// The rule also adds `a = b` to the keys of a join in which NULL matches NULL.
pub(super) fn extract_join_keys(
    plan: LogicalPlan,
    apply_rule: &Rewrite,
) -> Result<Transformed<LogicalPlan>> {
    match plan {
        LogicalPlan::Join(Join { null_equality: NullEquality::NullEqualsNothing, .. }) => {
            hide_volatile_conditions(plan, apply_rule)
        }
        _ => Ok(Transformed::no(plan)),
    }
}

/// Calls `apply_rule` without the volatile conditions of the join below the filters of `plan`. As
/// keys or as filters of an input, they would be evaluated for each row and not for each pair.
pub(super) fn hide_volatile_conditions(
    plan: LogicalPlan,
    apply_rule: &Rewrite,
) -> Result<Transformed<LogicalPlan>> {
    if !has_volatile_condition(&plan) {
        return apply_rule(plan);
    }
    let mut volatile = None;
    let plan = modify_join(plan, |join| {
        (volatile, join.filter) = partition_conditions(join.filter.take(), Expr::is_volatile);
    })?;
    apply_rule(plan)?.map_data(|plan| {
        modify_join(plan, |join| {
            join.filter = conjunction(join.filter.take().into_iter().chain(volatile.take()));
        })
    })
}

fn has_volatile_condition(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Filter(filter) => has_volatile_condition(&filter.input),
        LogicalPlan::Join(join) => join.filter.as_ref().is_some_and(Expr::is_volatile),
        _ => false,
    }
}

/// `push_down_filter` copies a condition on a join key to the other key, where it can fail on values
/// that the query never applies it to. It does not see a key that has an alias.
pub(super) fn hide_fallible_keys(
    plan: LogicalPlan,
    apply_rule: &Rewrite,
) -> Result<Transformed<LogicalPlan>> {
    let keys = list_fallible_keys(&plan, Vec::new());
    if keys.is_empty() {
        return apply_rule(plan);
    }
    let hide_key = |key: Expr| if keys.contains(&key) { key.alias("hidden") } else { key };
    apply_rule(map_join_keys(plan, hide_key)?)?.map_data(|plan| map_join_keys(plan, Expr::unalias))
}

/// Returns the keys of the join below the filters of `plan` that a condition passes to a function or a cast.
fn list_fallible_keys<'a>(plan: &'a LogicalPlan, mut conditions: Vec<&'a Expr>) -> Vec<Expr> {
    match plan {
        LogicalPlan::Filter(filter) => {
            conditions.push(&filter.predicate);
            list_fallible_keys(&filter.input, conditions)
        }
        LogicalPlan::Join(join) => {
            let mut operands = HashSet::new();
            for condition in conditions.into_iter().chain(&join.filter) {
                let _ = condition.apply(|part| {
                    if !matches!(part, Expr::ScalarFunction(_) | Expr::Cast(_) | Expr::Negative(_))
                    {
                        return Ok(TreeNodeRecursion::Continue);
                    }
                    part.add_column_refs(&mut operands);
                    Ok(TreeNodeRecursion::Jump)
                });
            }
            let keys = join.on.iter().flat_map(|(left, right)| [left, right]);
            keys.filter(|key| key.try_as_col().is_some_and(|column| operands.contains(column)))
                .cloned()
                .collect()
        }
        _ => Vec::new(),
    }
}

/// Applies `map_key` to the keys of the topmost join of `plan`.
fn map_join_keys(plan: LogicalPlan, map_key: impl Fn(Expr) -> Expr) -> Result<LogicalPlan> {
    modify_join(plan, |join| {
        join.on = join.on.drain(..).map(|(left, right)| (map_key(left), map_key(right))).collect();
    })
}

/// Applies `modify` to the topmost join of `plan`.
fn modify_join(plan: LogicalPlan, mut modify: impl FnMut(&mut Join)) -> Result<LogicalPlan> {
    let modify_node = |node| {
        let LogicalPlan::Join(mut join) = node else { return Ok(Transformed::no(node)) };
        modify(&mut join);
        Ok(Transformed::new(LogicalPlan::Join(join), true, TreeNodeRecursion::Stop))
    };
    Ok(plan.transform_down(modify_node)?.data)
}
