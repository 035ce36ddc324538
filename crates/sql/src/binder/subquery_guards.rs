//! Correlated subqueries below `CASE`, `coalesce`, `AND`, `OR` and `FILTER`.
//!
//! A subquery becomes a join, which evaluates it for every outer row. In
//! `CASE WHEN size <> 0 THEN (SELECT ... 10 / size ...) END`, that would divide by zero. So an outer
//! column in an operation that can fail is replaced by `CASE WHEN guard THEN column END`, and is
//! NULL in the rows whose result is not used.
//!
//! An operation on the subquery's own rows can fail too, as `100 / count(*)` can. Such a subquery is
//! marked with its guard, and its domain then has only the outer rows that satisfy it.

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr::{Exists, InSubquery};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{conjunction, merge_schema};
use datafusion::logical_expr::{
    BinaryExpr, Case, Expr, ExprSchemable, LogicalPlan, Operator, Subquery, when,
};
use itertools::Itertools;

use super::decorrelation::{find_subquery, has_fallible_domain, has_subquery};
use super::subquery::{build_subquery, find_scalar_query};
use crate::fallibility::{can_fail, can_operation_fail};
use crate::functions::internal::InternalFunction;
use crate::is_nondeterministic;

/// Guards the subqueries in the expressions of the root of `node`.
pub(super) fn guard_subqueries(node: LogicalPlan) -> Result<LogicalPlan> {
    if !node.expressions().iter().any(has_subquery) {
        return Ok(node);
    }
    let schema = merge_schema(&node.inputs());
    // The other conditions of a filter are applied before the join of a subquery.
    let is_filter = matches!(node, LogicalPlan::Filter(_));
    map_named_expressions(node, |mut expression| {
        guard_expression(&mut expression, &[], is_filter, &schema)?;
        Ok(expression)
    })
}

/// `expression` is evaluated only where all `guards` hold.
#[recursive::recursive]
fn guard_expression(
    expression: &mut Expr,
    guards: &[Expr],
    is_filter: bool,
    schema: &DFSchema,
) -> Result<()> {
    if !has_subquery(expression)
        || InternalFunction::GuardedSubquery.match_call(expression).is_some()
    {
        return Ok(());
    }
    let extend_guards = |guards: &[Expr], guard: Expr| [guards, &[guard]].concat();
    let build_row_guard = || {
        let is_repeatable = |guard: &&Expr| !has_subquery(guard) && !guard.is_volatile();
        conjunction(guards.iter().filter(is_repeatable).cloned())
    };
    // The operand of `IN` becomes a key of the join.
    if let Expr::InSubquery(InSubquery { expr: operand, .. }) = expression
        && can_fail(operand, schema)
        && let Some(guard) = build_row_guard()
    {
        **operand = when(guard, *operand.clone()).end()?;
    }
    match expression {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) if is_filter => {
            guard_expression(left, guards, true, schema)?;
            guard_expression(right, guards, true, schema)?;
        }
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: operator @ (Operator::And | Operator::Or),
            right,
        }) => {
            let test =
                if *operator == Operator::And { Expr::is_not_false } else { Expr::is_not_true };
            guard_expression(right, &extend_guards(guards, test(*left.clone())), false, schema)?;
            guard_expression(left, guards, false, schema)?;
        }
        Expr::Case(Case { expr: None, when_then_expr, else_expr }) => {
            let mut guards = guards.to_vec();
            for (condition, result) in when_then_expr {
                let guard = *condition.clone();
                guard_expression(condition, &guards, false, schema)?;
                guard_expression(result, &extend_guards(&guards, guard.clone()), false, schema)?;
                guards.push(guard.is_not_true());
            }
            if let Some(default) = else_expr {
                guard_expression(default, &guards, false, schema)?;
            }
        }
        Expr::ScalarFunction(call) if call.name() == "coalesce" => {
            let mut guards = guards.to_vec();
            for argument in &mut call.args {
                let guard = argument.clone().is_null();
                guard_expression(argument, &guards, false, schema)?;
                guards.push(guard);
            }
        }
        Expr::AggregateFunction(call) if call.params.filter.is_some() => {
            let guards = extend_guards(guards, *call.params.filter.clone().unwrap_or_default());
            for argument in &mut call.params.args {
                guard_expression(argument, &guards, false, schema)?;
            }
        }
        Expr::Exists(Exists { subquery, .. })
        | Expr::InSubquery(InSubquery { subquery, .. })
        | Expr::ScalarSubquery(subquery) => {
            if let Some(guard) = build_row_guard() {
                *subquery = guard_subquery(subquery, guard, schema)?;
            }
            if !guards.is_empty()
                && has_fallible_domain(expression)
                && let Some(guard) = build_domain_guard(guards)?
            {
                let data_type = expression.get_type(schema)?;
                let arguments = vec![std::mem::take(expression), guard];
                *expression =
                    InternalFunction::GuardedSubquery.build_call(arguments, &data_type)?;
            }
        }
        _ => {
            let guarded = std::mem::take(expression).map_children(|mut operand| {
                guard_expression(&mut operand, guards, false, schema)?;
                Ok(Transformed::yes(operand))
            })?;
            *expression = guarded.data;
        }
    }
    Ok(())
}

/// Returns the condition that the leading `guards` hold, as far as a second evaluation gives the same result.
fn build_domain_guard(guards: &[Expr]) -> Result<Option<Expr>> {
    let is_repeatable = |(index, guard): &(usize, &Expr)| {
        // A guarded subquery in a guard would double the size of the plan with each further guard.
        let has_guarded_subquery =
            *index > 0 && guard.exists(|part| Ok(has_fallible_domain(part))).unwrap_or(true);
        !has_guarded_subquery && !guard.contains_outer() && is_deterministic(guard)
    };
    let guards =
        guards.iter().enumerate().take_while(is_repeatable).map(|pair| pair.1).collect_vec();
    let Some((&last, earlier)) = guards.split_last() else { return Ok(None) };
    // Unlike `AND`, `CASE` evaluates its operands in order.
    earlier.iter().try_rfold(last.clone(), |rest, &guard| when(guard.clone(), rest).end()).map(Some)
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

/// `guard` is a condition on the columns of `outer_schema`.
fn guard_subquery(subquery: &Subquery, guard: Expr, outer_schema: &DFSchema) -> Result<Subquery> {
    let guard = guard.transform_up(|part| {
        let Expr::Column(column) = part else { return Ok(Transformed::no(part)) };
        let field = outer_schema.qualified_field_from_column(&column)?.1.clone();
        Ok(Transformed::yes(Expr::OuterReferenceColumn(field, column)))
    })?;
    let guard_column = |part: Expr| match &part {
        Expr::OuterReferenceColumn(_, column) if outer_schema.has_column(column) => {
            when(guard.data.clone(), part).end().map(Transformed::yes)
        }
        _ => Ok(Transformed::no(part)),
    };
    let guarded = LogicalPlan::clone(&subquery.subquery).transform_up(|node| {
        if !node.contains_outer_reference() {
            return Ok(Transformed::no(node));
        }
        let schema = merge_schema(&node.inputs());
        let guard_operation = |part: Expr| match can_operation_fail(&part, &schema) {
            true => Ok(Transformed::new(
                part.transform_up(guard_column)?.data,
                true,
                TreeNodeRecursion::Jump,
            )),
            false => Ok(Transformed::no(part)),
        };
        map_named_expressions(node, |expression| {
            Ok(expression.transform_down(guard_operation)?.data)
        })
        .map(Transformed::yes)
    })?;
    if guarded.data == *subquery.subquery {
        return Ok(subquery.clone());
    }
    // The guarded expressions have become nullable.
    let guarded =
        guarded.data.transform_up(|node| node.recompute_schema().map(Transformed::yes))?;
    Ok(build_subquery(guarded.data))
}

/// Applies `map` to each expression of the root of `node`, whose columns keep their names.
fn map_named_expressions(
    node: LogicalPlan,
    map: impl Fn(Expr) -> Result<Expr>,
) -> Result<LogicalPlan> {
    let names = NamePreserver::new(&node);
    let mapped = node.map_expressions(|expression| {
        Ok(Transformed::yes(names.save(&expression).restore(map(expression)?)))
    })?;
    Ok(mapped.data)
}
