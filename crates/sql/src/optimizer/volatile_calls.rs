//! Evaluates each volatile call once for each input row of the operator that the query puts it in.
//!
//! `Filter(random() < 0.1)` becomes `Filter(v < 0.1)` above `Projection(random() AS v)`. All other
//! rules then see a column, which they can copy freely and cannot move below its projection. No
//! volatile function has arguments or side effects, so an unconditional evaluation is harmless.
//!
//! The condition of an outer join is evaluated for pairs of rows that no operator returns. It keeps
//! its calls, and [`super::join_conditions`] hides them from the rules that would move them.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, Filter, JoinType, LogicalPlan, Projection, ident};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

use super::{add_filter, partition_conditions};

/// Returns whether the root of `plan` calls a function such as `random()`.
pub fn has_volatile_expression(plan: &LogicalPlan) -> bool {
    use TreeNodeRecursion::{Continue, Stop};
    let search = plan
        .apply_expressions(|expression| Ok(if expression.is_volatile() { Stop } else { Continue }));
    !matches!(search, Ok(Continue))
}

#[derive(Debug)]
pub(super) struct ProjectVolatileCalls;

impl OptimizerRule for ProjectVolatileCalls {
    fn name(&self) -> &str {
        "project_volatile_calls"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        if !has_volatile_expression(&plan) {
            return Ok(Transformed::no(plan));
        }
        let has_nested_call =
            |output: &Expr| output.is_volatile() && !output.clone().unalias().is_volatile_node();
        let operator = match plan {
            LogicalPlan::Filter(Filter { predicate, input, .. }) => {
                let (volatile, others) = partition_conditions(Some(predicate), Expr::is_volatile);
                add_filter(add_filter(Arc::unwrap_or_clone(input), others)?, volatile)?
            }
            LogicalPlan::Join(mut join) if join.join_type == JoinType::Inner => {
                let volatile;
                (volatile, join.filter) = partition_conditions(join.filter, Expr::is_volatile);
                add_filter(LogicalPlan::Join(join), volatile)?
            }
            LogicalPlan::Projection(Projection { ref expr, .. })
                if expr.iter().any(has_nested_call) =>
            {
                plan
            }
            LogicalPlan::Aggregate(_) | LogicalPlan::Sort(_) | LogicalPlan::Window(_) => plan,
            _ => return Ok(Transformed::no(plan)),
        };
        project_calls(operator, config).map(Transformed::yes)
    }
}

/// Moves the volatile calls of the unary `operator` to a projection below it.
fn project_calls(operator: LogicalPlan, config: &dyn OptimizerConfig) -> Result<LogicalPlan> {
    let list_columns = |plan: &LogicalPlan| plan.schema().columns().into_iter().map(Expr::Column);
    let (outputs, names) = (list_columns(&operator), NamePreserver::new(&operator));
    let mut calls: Vec<(Expr, String)> = Vec::new();
    let mut collect_call = |part: &Expr| {
        if part.is_volatile_node() && calls.iter().all(|(call, _)| call != part) {
            calls.push((part.clone(), config.alias_generator().next("__volatile")));
        }
        Ok(TreeNodeRecursion::Continue)
    };
    operator.apply_expressions(|expression| expression.apply(&mut collect_call))?;
    let operator = operator.map_children(|input| {
        let calls = calls.iter().map(|(call, name)| call.clone().alias(name));
        let columns = list_columns(&input).chain(calls).collect();
        Ok(Transformed::yes(LogicalPlan::Projection(Projection::try_new(columns, input.into())?)))
    })?;
    let replace_call = |part: Expr| match calls.iter().find(|(call, _)| *call == part) {
        Some((_, name)) => Ok(Transformed::yes(ident(name))),
        None => Ok(Transformed::no(part)),
    };
    let operator = operator.data.map_expressions(|expression| {
        let name = names.save(&expression);
        Ok(expression.transform_down(replace_call)?.update_data(|data| name.restore(data)))
    })?;
    let operator = Arc::new(operator.data.recompute_schema()?);
    Ok(LogicalPlan::Projection(Projection::try_new(outputs.collect(), operator)?))
}
