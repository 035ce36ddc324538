//! Correlated subqueries below `CASE`, `coalesce`, `AND`, `OR` and `FILTER`.
//!
//! A subquery becomes a join, which evaluates it for every outer row. In
//! `CASE WHEN size <> 0 THEN (SELECT ... 10 / size ...) END`, that would divide by zero. So an outer
//! column in an operation that can fail is replaced by `CASE WHEN guard THEN column END`, and is
//! NULL in the rows whose result is not used.
//!
//! An operation on the subquery's own rows can fail too, as `100 / count(*)` can. Such a subquery is
//! marked with its guard, and its domain then has only the outer rows that satisfy it. So is one
//! whose guard has a subquery itself.

use std::collections::HashSet;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::{Exists, InSubquery};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{conjunction, merge_schema};
use datafusion::logical_expr::{
    BinaryExpr, Case, Expr, ExprSchemable, LogicalPlan, Operator, Subquery, lit, when,
};

use super::decorrelation::{
    find_subquery, has_fallible_domain, has_subquery, list_fallible_operations,
};
use super::domain::list_outer_columns;
use super::guard_condition::{Guard, build_domain_guard};
use super::inherited_order::limit_rows;
use super::subquery::{build_exists, build_subquery};
use crate::fallibility::{can_fail, can_operation_fail};
use crate::functions::internal::InternalFunction;
use crate::optimizer::add_filter;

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
    guards: &[Guard],
    is_filter: bool,
    schema: &DFSchema,
) -> Result<()> {
    if !has_subquery(expression)
        || InternalFunction::GuardedSubquery.match_call(expression).is_some()
    {
        return Ok(());
    }
    if let Some(guarded) = guard_membership_test(expression, guards, schema)? {
        *expression = guarded;
        return Ok(());
    }
    if matches!(expression, Expr::Exists(_))
        && !has_fallible_domain(expression)
        && needs_domain_guard(expression, guards, schema)?
        && let Expr::Exists(Exists { subquery, .. }) = expression
    {
        // The fence makes the subquery one with a domain.
        *subquery = build_subquery(limit_rows((*subquery.subquery).clone(), 0, None)?);
    }
    let extend_guards = |guards: &[Guard], condition: Expr, is_ordered: bool| {
        [guards, &[Guard { condition, is_ordered }]].concat()
    };
    let build_row_guard = || {
        let is_repeatable = |guard: &&Expr| !has_subquery(guard) && !guard.is_volatile();
        conjunction(guards.iter().map(|guard| &guard.condition).filter(is_repeatable).cloned())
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
            guard_expression(
                right,
                &extend_guards(guards, test(*left.clone()), false),
                false,
                schema,
            )?;
            guard_expression(left, guards, false, schema)?;
        }
        Expr::Case(Case { expr: None, when_then_expr, else_expr }) => {
            let mut guards = guards.to_vec();
            for (condition, result) in when_then_expr {
                let guard = *condition.clone();
                guard_expression(condition, &guards, false, schema)?;
                guard_expression(
                    result,
                    &extend_guards(&guards, guard.clone(), true),
                    false,
                    schema,
                )?;
                guards.push(Guard { condition: guard.is_not_true(), is_ordered: true });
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
                guards.push(Guard { condition: guard, is_ordered: true });
            }
        }
        Expr::AggregateFunction(call) if call.params.filter.is_some() => {
            let guards =
                extend_guards(guards, *call.params.filter.clone().unwrap_or_default(), true);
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
                && let Some(guard) = build_domain_guard(guards, schema)?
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

/// Returns whether the subquery `test` has a fallible operation on outer columns, and a guard with a
/// subquery. Such a guard cannot move into `test`.
fn needs_domain_guard(test: &Expr, guards: &[Guard], schema: &DFSchema) -> Result<bool> {
    let operations = list_outer_operations(test);
    // A guard does not protect an operation that it evaluates itself.
    let is_protective = |guard: &Guard| {
        guard.is_ordered
            && has_subquery(&guard.condition)
            && !operations.is_subset(&list_outer_operations(&guard.condition))
    };
    Ok(guards.iter().any(is_protective)
        && build_domain_guard(guards, schema)?.as_ref().is_some_and(has_subquery))
}

/// Returns the operations in the subqueries of `expression` that read outer columns and can fail.
fn list_outer_operations(expression: &Expr) -> HashSet<Expr> {
    let mut operations = HashSet::new();
    let _ = expression.apply(|part| {
        let Some(found) = find_subquery(part) else { return Ok(TreeNodeRecursion::Continue) };
        found.subquery.apply(|node| {
            operations
                .extend(list_fallible_operations(node).into_iter().filter(Expr::contains_outer));
            Ok(TreeNodeRecursion::Continue)
        })
    });
    operations
}

/// If `expression` is an `IN` that needs a domain for its `guards`, returns it as guarded `EXISTS` tests.
fn guard_membership_test(
    expression: &Expr,
    guards: &[Guard],
    schema: &DFSchema,
) -> Result<Option<Expr>> {
    let Expr::InSubquery(InSubquery { expr: operand, subquery, negated }) = expression else {
        return Ok(None);
    };
    if guards.is_empty() || has_subquery(operand) || operand.is_volatile() {
        return Ok(None);
    }
    let key = Expr::Column(subquery.subquery.schema().qualified_field(0).into());
    let select_rows = |condition| add_filter((*subquery.subquery).clone(), condition);
    let matches =
        select_rows(Some(key.clone().eq(refer_to_outer_query(*operand.clone(), schema)?)))?;
    // A column of the subquery would hide an outer one of the same name.
    let outer_columns = list_outer_columns(&matches);
    let is_visible = operand.column_refs().into_iter().all(|column| outer_columns.contains(column));
    let mut tests = [matches, select_rows(Some(key.is_null()))?, select_rows(None)?]
        .map(|rows| build_exists(rows, false));
    if !is_visible || !needs_domain_guard(&tests[0], guards, schema)? {
        return Ok(None);
    }
    tests.iter_mut().try_for_each(|test| guard_expression(test, guards, false, schema))?;
    let [has_match, has_null, has_rows] = tests;
    when(has_match, lit(!negated))
        .when(has_null.or(has_rows.and(operand.clone().is_null())), lit(ScalarValue::Boolean(None)))
        .otherwise(lit(*negated))
        .map(Some)
}

/// Returns `expression`, which reads `outer_schema`, with references that are valid in a subquery.
fn refer_to_outer_query(expression: Expr, outer_schema: &DFSchema) -> Result<Expr> {
    let referring = expression.transform_up(|part| {
        let Expr::Column(column) = part else { return Ok(Transformed::no(part)) };
        let field = outer_schema.qualified_field_from_column(&column)?.1.clone();
        Ok(Transformed::yes(Expr::OuterReferenceColumn(field, column)))
    })?;
    Ok(referring.data)
}

/// `guard` is a condition on the columns of `outer_schema`.
fn guard_subquery(subquery: &Subquery, guard: Expr, outer_schema: &DFSchema) -> Result<Subquery> {
    let guard = refer_to_outer_query(guard, outer_schema)?;
    let guard_column = |part: Expr| match &part {
        Expr::OuterReferenceColumn(_, column) if outer_schema.has_column(column) => {
            when(guard.clone(), part).end().map(Transformed::yes)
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
