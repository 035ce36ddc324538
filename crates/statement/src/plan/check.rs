//! `CHECK` constraints, and the assignments that keep them true under concurrent writes.
//!
//! A writer checks the values that it writes. That is enough if no merge can combine them:
//!
//! - An assignment to one column of a condition also writes the condition's other columns, with the
//!   values that it has read. So all of them come from one commit.
//! - An increment carries the range that the conditions on its column allow, and is a conflict if
//!   its replay leaves it. If one of those conditions is not a range, the addition of a constant is
//!   refused, and any other sum is an assignment of its result.

use std::cmp::{max, min};
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr, SelectItem, UnaryOperator};
use itertools::Itertools;
use rumordb_catalog::{CatalogTable, TableDefinition};
use rumordb_sql::{ResultColumn, TimeZone, format_value};
use rumordb_types::{SqlError, SqlResult, SqlState, Value};

use super::assignment::AssignedValue;
use super::key::TableScope;
use super::query::format_input_reference;
use super::{AssignmentPlan, Operand};
use crate::parser::{self, syntax};
use crate::values::Argument;

/// The lowest and the highest valid value.
pub type Bounds = (Value, Value);

/// One operand of the top-level `AND` of a constraint.
pub struct Condition {
    pub constraint_name: String,
    /// The indices of the columns that it reads. There is at least one.
    pub columns: Vec<usize>,
    pub rule: Rule,
}

/// How a condition is evaluated.
pub enum Rule {
    /// A comparison of one integer or NUMERIC column with constants.
    Range(Bounds),
    /// Returns the violating rows of input 0, which has the columns of the condition.
    Query(Arc<ast::Statement>),
}

/// Returns the conditions of the constraints of `table`.
pub fn plan_conditions(table: &CatalogTable) -> SqlResult<Vec<Condition>> {
    plan_checks(&table.definition, &list_current_checks(table)?)
}

/// Returns the name and the expression of each of the current constraints of `table`.
pub fn describe_checks(table: &CatalogTable) -> SqlResult<Vec<(String, String)>> {
    let describe_check = |text: &String| {
        let (name, expression) = parser::parse_check_constraint(text)?;
        let expression = syntax::strip_parentheses(&expression);
        Ok((name, syntax::format_node(expression, parser::parse_expression)?))
    };
    list_current_checks(table)?.iter().map(describe_check).collect()
}

/// Returns the constraints of `table` with the current names of their columns. As in PostgreSQL, a
/// constraint is dropped with any of its columns.
pub fn list_current_checks(table: &CatalogTable) -> SqlResult<Vec<String>> {
    let mut checks = Vec::new();
    for text in &table.definition.checks {
        let (name, declared) = parser::parse_check_constraint(text)?;
        let mut expression = declared.clone();
        let renaming = ast::visit_expressions_mut(&mut expression, |part| {
            if !matches!(part, Expr::Nested(_))
                && let Some((qualifier, name)) = syntax::match_column_reference(part)
                && let Some(index) =
                    table.declared_names.iter().position(|declared| *declared == name)
            {
                let current_name = &table.schema.columns[index].name;
                if table.is_column_dropped(index) {
                    return ControlFlow::Break(());
                } else if *current_name != name || qualifier.is_some_and(|name| name != table.name)
                {
                    *part = Expr::Identifier(ast::Ident::with_quote('"', current_name));
                }
            }
            ControlFlow::Continue(())
        });
        if renaming.is_continue() {
            checks.push(if expression == declared {
                text.clone()
            } else {
                format_check(&name, syntax::strip_parentheses(&expression))?
            });
        }
    }
    Ok(checks)
}

/// Returns a constraint as the catalog stores it.
pub(super) fn format_check(name: &str, expression: &Expr) -> SqlResult<String> {
    let expression = syntax::format_node(expression, parser::parse_expression)?;
    Ok(format!("CONSTRAINT {} CHECK ({expression})", syntax::quote_name(name)))
}

/// Returns the conditions of `checks`, which name the columns of `table`.
pub fn plan_checks(table: &TableDefinition, checks: &[String]) -> SqlResult<Vec<Condition>> {
    let mut conditions = Vec::new();
    for text in checks {
        let (name, expression) = parser::parse_check_constraint(text)?;
        for conjunct in syntax::split_conjunction(&expression) {
            let names = list_column_names(conjunct);
            let mut columns: Vec<_> =
                names.iter().map(|name| find_column(table, name)).try_collect()?;
            let bounds = match columns[..] {
                [column] => match_range(table, column, conjunct),
                _ => None,
            };
            columns.extend(columns.is_empty().then_some(table.primary_key[0]));
            let rule = match bounds {
                Some(bounds) => Rule::Range(bounds),
                None => Rule::Query(build_violation_query(table, &columns, conjunct)?.into()),
            };
            conditions.push(Condition { constraint_name: name.clone(), columns, rule });
        }
    }
    Ok(conditions)
}

/// Returns the distinct names of the columns in `expression`.
pub(super) fn list_column_names(expression: &Expr) -> Vec<String> {
    let mut names = Vec::new();
    syntax::contains_expression(expression, |inner| {
        names.extend(syntax::match_column_reference(inner).map(|(_, name)| name));
        false
    });
    names.into_iter().unique().collect()
}

/// Completes `plans`, the `SET` list of a statement, by the rules of this module.
pub(super) fn constrain_assignments(
    scope: &TableScope,
    plans: &mut Vec<AssignmentPlan>,
) -> SqlResult<()> {
    let (schema, conditions) = (&scope.table.schema, plan_conditions(&scope.table)?);
    let mut index = 0;
    while let Some(column) = plans.get(index).map(|plan| plan.column) {
        // A row whose key changes is checked and inserted as a whole.
        let is_mergeable = |column: &usize| !schema.primary_key.contains(column);
        let is_relevant = |condition: &&Condition| condition.columns.contains(&column);
        for condition in conditions.iter().filter(is_relevant).filter(|_| is_mergeable(&column)) {
            if let AssignedValue::Increment(increment) = &mut plans[index].value {
                if let Rule::Range(range) = &condition.rule {
                    let bounds = increment.bounds.as_ref().unwrap_or(range);
                    increment.bounds = Some(intersect_bounds(bounds, range));
                } else if increment.operand.is_some() {
                    return Err(build_increment_error(&schema.columns[column].name, condition));
                } else {
                    plans[index].value =
                        AssignedValue::Computed(increment.expression.clone().into());
                }
            }
            for column in condition.columns.iter().copied().filter(is_mergeable) {
                if plans.iter().all(|plan| plan.column != column) {
                    let name = &schema.columns[column].name;
                    let value = syntax::build_column_reference(&scope.alias, name).into();
                    plans.push(AssignmentPlan { column, value: AssignedValue::Computed(value) });
                }
            }
        }
        index += 1;
    }
    Ok(())
}

/// Returns the results that `conditions` allow for an increment of the column with index `column` and `name`.
pub fn compute_increment_bounds(
    conditions: &[Condition],
    column: usize,
    name: &str,
) -> SqlResult<Option<Bounds>> {
    let mut conditions = conditions.iter().filter(|condition| condition.columns.contains(&column));
    conditions.try_fold(None, |bounds: Option<Bounds>, condition| match &condition.rule {
        Rule::Range(range) => Ok(Some(intersect_bounds(bounds.as_ref().unwrap_or(range), range))),
        Rule::Query(_) => Err(build_increment_error(name, condition)),
    })
}

fn find_column(table: &TableDefinition, name: &str) -> SqlResult<usize> {
    let index = table.columns.iter().position(|column| column.name == name && !column.is_hidden);
    index.ok_or_else(|| {
        SqlError::new(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" does not exist"))
    })
}

/// Matches `column BETWEEN constant AND constant`, or an inequality between the two.
fn match_range(table: &TableDefinition, column: usize, expression: &Expr) -> Option<Bounds> {
    use BinaryOperator::{Gt, GtEq, Lt, LtEq};
    let is_column = |expression: &Expr| {
        let reference = syntax::match_column_reference(expression);
        reference.is_some_and(|(qualifier, _)| qualifier.is_none_or(|name| name == table.name))
    };
    // Returns the values above or below `constant`, without the nearest `margin` ones.
    let match_half = |constant: &Expr, is_lower_bound: bool, margin: i8| {
        let constant = evaluate_bound(Operand::match_expression(constant)?)?;
        let offset = if is_lower_bound { margin } else { -margin };
        let (lowest, bound, highest) =
            match constant.convert_exactly(table.columns[column].column_type, TimeZone::UTC)? {
                Value::Integer(value) if is_integer_column(table, column) => {
                    let bound = value.checked_add(offset.into())?;
                    [i64::MIN, bound, i64::MAX].map(Value::Integer).into()
                }
                Value::Decimal(value) => {
                    [i128::MIN, value + i128::from(offset), i128::MAX].map(Value::Decimal).into()
                }
                _ => return None,
            };
        Some(if is_lower_bound { (bound, highest) } else { (lowest, bound) })
    };
    match expression {
        Expr::Between { expr, negated: false, low, high } if is_column(expr) => {
            Some(intersect_bounds(&match_half(low, true, 0)?, &match_half(high, false, 0)?))
        }
        Expr::BinaryOp { left, op: op @ (Gt | GtEq | Lt | LtEq), right } => {
            let (is_greater, margin) = (matches!(op, Gt | GtEq), matches!(op, Gt | Lt).into());
            match (is_column(left), is_column(right)) {
                (true, _) => match_half(right, is_greater, margin),
                (_, true) => match_half(left, !is_greater, margin),
                _ => None,
            }
        }
        _ => None,
    }
}

/// Returns the value of a constant, or of casts of one to exact numbers, as `pg_dump` writes them.
fn evaluate_bound(operand: Operand) -> Option<Argument> {
    match operand {
        Operand::Constant(constant) => Some(constant),
        Operand::Cast(operand, target)
            if target.to_arrow().is_integer() || target.to_arrow().is_decimal() =>
        {
            match evaluate_bound(*operand)?.cast_to_type(target, TimeZone::UTC).ok()? {
                Argument::Typed(source, value @ Value::Decimal(_)) => {
                    Some(Argument::Numeric(format_value(source, &value)))
                }
                constant => Some(constant),
            }
        }
        _ => None,
    }
}

fn is_integer_column(table: &TableDefinition, column: usize) -> bool {
    table.columns[column].column_type.to_arrow().is_integer()
}

fn intersect_bounds(left: &Bounds, right: &Bounds) -> Bounds {
    (max(&left.0, &right.0).clone(), min(&left.1, &right.1).clone())
}

fn build_violation_query(
    table: &TableDefinition,
    columns: &[usize],
    condition: &Expr,
) -> SqlResult<ast::Statement> {
    let columns = columns.iter().map(|&index| &table.columns[index]);
    let columns =
        columns.map(|column| ResultColumn::new(&column.name, column.column_type)).collect_vec();
    let from = syntax::parse_from_clause(&format_input_reference(0, &columns, &[], &table.name))?;
    let condition = Expr::Nested(condition.clone().into()).into();
    let violation = Expr::UnaryOp { op: UnaryOperator::Not, expr: condition };
    syntax::build_select(vec![SelectItem::Wildcard(Default::default())], from, Some(violation))
}

fn build_increment_error(column_name: &str, condition: &Condition) -> SqlError {
    let message = format!(
        "an increment of column \"{column_name}\" is not supported: concurrent increments could \
         break check constraint \"{}\", which is not a range of an integer or NUMERIC column",
        condition.constraint_name
    );
    SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message)
        .with_hint("Assign the new value instead. A concurrent assignment is then a conflict.")
}
