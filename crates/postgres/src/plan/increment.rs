//! Recognizes the assignments that add an amount to their column, and computes that amount.
//!
//! `SET c = c - x - y` is an increment if neither `x` nor `y` reads the row, apart from its primary
//! key. It is written as the amount, not as the result, so concurrent increments all count.
//!
//! Drivers and ORMs spell such a sum in many ways. So the term that holds the column, its *base*, may
//! be inside a cast that loses nothing, be the first argument of `coalesce` if it is `NOT NULL`,
//! or be in each result of a
//! `CASE`. For a column that is not NULL, each of those grows by as much as the column does.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DECIMAL256_MAX_PRECISION, DataType, Decimal256Type, i256};
use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, CastKind, Expr, UnaryOperator};
use itertools::Itertools;
use rumordb_sql::{cast_array, convert_sql_type};
use rumordb_types::schema::MAX_NUMERIC_PRECISION;
use rumordb_types::{AssignmentAction, ColumnType, SqlResult, Value};

use super::check::Bounds;
use super::key::TableScope;
use super::{Bindings, Operand};
use crate::parser::{self, syntax};
use crate::values::{TypeFamily, check_range, get_type_family};

/// A sum with one term that is the assigned column.
pub struct Increment {
    /// The other term if that is one operand, and whether it is subtracted.
    pub operand: Option<(Operand, bool)>,
    /// The sum as the statement has it.
    pub expression: Expr,
    /// The sum in which the column counts as zero if it is NULL, as it is in a row that could not be
    /// read. Without an exact operand, the amount is this value minus the old one. So the result
    /// has PostgreSQL's rounding, as in `quantity + 0.5`.
    pub sum: Expr,
    /// A query that binds only if the other terms do not read the row. It exists if a subquery has
    /// a name that only the binder can resolve, as in `quantity - (SELECT sum(quantity) FROM lines)`.
    pub independence_query: Option<Arc<ast::Statement>>,
    /// The results that the `CHECK` constraints allow.
    pub bounds: Option<Bounds>,
}

impl Increment {
    /// Matches `expression`, the new value of `column`, which may also refer to `other_tables`.
    pub fn match_expression(
        scope: &TableScope,
        column: usize,
        expression: &Expr,
        other_tables: &[ast::TableWithJoins],
        match_operand: impl FnOnce(&Expr) -> Option<Operand>,
    ) -> SqlResult<Option<Self>> {
        let column_type = scope.table.schema.columns[column].column_type;
        let is_number = matches!(
            get_type_family(column_type),
            TypeFamily::Integer | TypeFamily::Numeric | TypeFamily::Float
        );
        if !is_number && column_type != ColumnType::Interval {
            return Ok(None);
        }
        let mut sum = strip_assignment_cast(expression, column_type).clone();
        // From zero, `n - 2000000000 - 2000000000` overflows an `integer`, but it leaves a NULL as it is.
        let needs_wide_zero = matches!(column_type, ColumnType::SmallInt | ColumnType::Integer)
            && scope.table.schema.columns[column].is_nullable
            && split_sum(&mut sum).len() > 2
            && !syntax::contains_expression(&sum, syntax::is_subquery);
        let mut terms =
            Terms { scope, column, bases: Vec::new(), others: Vec::new(), has_amount: false };
        if !terms.add_sum(&mut sum) || terms.bases.is_empty() || !terms.has_amount {
            return Ok(None);
        }
        let has_old_value = Expr::IsNotNull(terms.bases[0].clone().into());
        let zero = parser::parse_expression(if needs_wide_zero { "0::bigint" } else { "'0'" })?;
        for base in terms.bases {
            *base = syntax::build_call("coalesce", [base.clone(), zero.clone()])?;
        }

        let uncertain_terms = terms.others.into_iter().filter(|term| scope.may_read_row(term));
        let uncertain_terms = uncertain_terms.cloned().collect_vec();
        if !uncertain_terms
            .iter()
            .all(|term| syntax::contains_expression(term, syntax::is_subquery))
        {
            return Ok(None);
        }
        let independence_query = (!uncertain_terms.is_empty())
            .then(|| build_independence_query(scope, uncertain_terms, other_tables))
            .transpose()?;
        if needs_wide_zero {
            let result = strip_assignment_cast(expression, column_type).clone();
            sum = Expr::Case {
                case_token: AttachedToken::empty(),
                end_token: AttachedToken::empty(),
                operand: None,
                conditions: vec![ast::CaseWhen { condition: has_old_value, result }],
                else_result: Some(sum.into()),
            };
        }
        let is_base = |term| scope.match_column(term) == Some(column);
        let operand = match syntax::strip_parentheses(expression) {
            Expr::BinaryOp { left, op, right } if is_number && is_base(left) => {
                match_operand(right).zip(Some(*op == BinaryOperator::Minus))
            }
            Expr::BinaryOp { left, op: BinaryOperator::Plus, right }
                if is_number && is_base(right) =>
            {
                match_operand(left).zip(Some(false))
            }
            _ => None,
        };
        let expression = expression.clone();
        Ok(Some(Self { operand, expression, sum, independence_query, bounds: None }))
    }

    /// Returns the action if the operand is an exact amount for a column of `column_type`.
    pub fn bind_operand(
        &self,
        column_type: ColumnType,
        bindings: &Bindings,
    ) -> Option<AssignmentAction> {
        let (operand, is_negated) = self.operand.as_ref()?;
        let amount_type = match column_type {
            ColumnType::Numeric { .. } => get_amount_type(column_type),
            _ => column_type,
        };
        let amount = operand.evaluate_amount(bindings, amount_type)?;
        self.build_action(column_type, if *is_negated { negate_number(amount)? } else { amount })
    }

    /// Returns the action that turns `old_value` into `sum`, if a value of `column_type` does that.
    pub fn bind_sum(
        &self,
        column_type: ColumnType,
        old_value: &Value,
        sum: &Value,
    ) -> Option<AssignmentAction> {
        self.build_action(column_type, compute_difference(sum, old_value)?)
    }

    fn build_action(&self, column_type: ColumnType, amount: Value) -> Option<AssignmentAction> {
        let amount = match amount {
            Value::Integer(_) => amount,
            _ => check_range(get_amount_type(column_type), amount).ok()?,
        };
        Some(match self.bounds.clone() {
            Some(bounds) => AssignmentAction::BoundedIncrement { amount, bounds: bounds.into() },
            None => AssignmentAction::Increment(amount),
        })
    }
}

/// Returns `action`, an increment of a column of `column_type`, as a tied one if its exact amount
/// in `amounts[row]` ends in half a unit of the column's last digit.
pub(super) fn build_tied_increment(
    action: &AssignmentAction,
    column_type: ColumnType,
    amounts: &ArrayRef,
    row: usize,
) -> Option<AssignmentAction> {
    let is_integer = get_type_family(column_type) == TypeFamily::Integer;
    let column_scale = match column_type {
        ColumnType::Numeric { scale, .. } => scale,
        _ if is_integer => 0,
        _ => return None,
    };
    let scale = match *amounts.data_type() {
        DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale) => scale,
        // A NUMERIC keeps 15 digits of a float.
        DataType::Float64 => column_scale.checked_add(f64::DIGITS as i8)?,
        _ => return None,
    };
    let extra_digit_count = scale.checked_sub(column_scale).filter(|&count| count > 0)?;
    let unit = i256::from_i128(10).checked_pow(extra_digit_count as u32)?;
    let rounded_amount = i256::from_i128(action.get_exact_amount()?).checked_mul(unit)?;
    let exact_type = DataType::Decimal256(DECIMAL256_MAX_PRECISION, scale);
    let exact_amount = cast_array(&amounts.slice(row, 1), &exact_type).ok()?;
    let exact_amount = exact_amount.as_primitive::<Decimal256Type>().iter().next()??;
    let rounding_error = rounded_amount.checked_sub(exact_amount)?;
    (rounding_error.checked_abs()? == unit / i256::from_i128(2)).then(|| {
        AssignmentAction::TiedIncrement {
            amount: action.get_operand().clone(),
            is_rounded_up: rounding_error.is_positive(),
            rounds_to_even: is_integer && amounts.data_type().is_floating(),
            bounds: action.get_bounds().cloned(),
        }
    })
}

/// Returns `expression` without an outer cast to the exact type `column_type`. The assignment
/// converts a sum in the same way, and an amount must be neither rounded nor limited by that cast.
fn strip_assignment_cast(expression: &Expr, column_type: ColumnType) -> &Expr {
    let is_exact = matches!(column_type, ColumnType::Numeric { .. })
        || get_type_family(column_type) == TypeFamily::Integer;
    match syntax::strip_parentheses(expression) {
        Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, .. }
            if is_exact && convert_sql_type(data_type).is_ok_and(|cast| cast == column_type) =>
        {
            expr
        }
        _ => expression,
    }
}

/// Returns the exact type that holds the difference of any two values of `column_type`, or
/// `column_type` if there is none.
pub(super) fn get_amount_type(column_type: ColumnType) -> ColumnType {
    match column_type {
        ColumnType::SmallInt => ColumnType::Integer,
        ColumnType::Integer => ColumnType::BigInt,
        ColumnType::Numeric { precision: precision @ ..MAX_NUMERIC_PRECISION, scale } => {
            ColumnType::Numeric { precision: precision + 1, scale }
        }
        _ => column_type,
    }
}

/// The parts of the new value of `column`.
struct Terms<'a> {
    scope: &'a TableScope,
    column: usize,
    /// The references to `column` to which the amount is added.
    bases: Vec<&'a mut Expr>,
    /// The expressions that decide the amount.
    others: Vec<&'a Expr>,
    /// Whether any of them is added or subtracted. `SET c = c` is an assignment.
    has_amount: bool,
}

impl<'a> Terms<'a> {
    /// Adds the parts of `expression`, and returns whether it is a base plus other terms.
    fn add_sum(&mut self, expression: &'a mut Expr) -> bool {
        let mut terms = split_sum(expression);
        let is_column = |part: &Expr| self.scope.match_column(part) == Some(self.column);
        let may_hold_base = |term: &Expr| {
            syntax::contains_expression(term, is_column)
                && !syntax::contains_expression(term, syntax::is_subquery)
        };
        let is_only_term = terms.len() == 1;
        let index = terms
            .iter()
            .position(|(term, is_negated)| !is_negated && (is_only_term || may_hold_base(term)));
        let Some(index) = index else { return false };
        let (base, _) = terms.remove(index);
        self.has_amount |= !is_only_term;
        self.others.extend(terms.into_iter().map(|(term, _)| &*term));
        self.add_base(base)
    }

    fn add_base(&mut self, term: &'a mut Expr) -> bool {
        if self.scope.match_column(term) == Some(self.column) {
            self.bases.push(term);
            return true;
        }
        match term {
            Expr::Cast { expr, data_type, .. } => {
                let source = self.scope.table.schema.columns[self.column].column_type;
                convert_sql_type(data_type).is_ok_and(|target| is_lossless_cast(source, target))
                    && self.add_sum(expr)
            }
            Expr::Function(call) => {
                // An increment has no effect on a NULL, which a concurrent statement may write.
                let is_coalesce = syntax::get_function_name(call) == "coalesce"
                    && !self.scope.table.schema.columns[self.column].is_nullable;
                let ast::FunctionArguments::List(list) = &mut call.args else { return false };
                let mut arguments = list.args.iter_mut().filter_map(|argument| match argument {
                    ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(value)) => Some(value),
                    _ => None,
                });
                let first = arguments.next().filter(|_| is_coalesce);
                self.others.extend(arguments.map(|argument| &*argument));
                // In `coalesce(c + x, 0)`, a NULL amount makes the result independent of the column.
                first.is_some_and(|first| {
                    self.scope.match_column(first) == Some(self.column) && self.add_base(first)
                })
            }
            Expr::Case { operand, conditions, else_result, .. } => {
                self.others.extend(operand.as_deref_mut().map(|operand| &*operand));
                let mut results = Vec::from_iter(else_result.as_deref_mut());
                for ast::CaseWhen { condition, result } in conditions {
                    self.others.push(condition);
                    results.push(result);
                }
                let null = Expr::value(ast::Value::Null);
                results.into_iter().all(|result| *result == null || self.add_sum(result))
            }
            _ => false,
        }
    }
}

/// Returns whether a cast from `source` to `target` changes no value that it accepts.
fn is_lossless_cast(source: ColumnType, target: ColumnType) -> bool {
    use ColumnType::{DoublePrecision, Numeric, Real, UnconstrainedNumeric};
    let is_integer = |column_type| get_type_family(column_type) == TypeFamily::Integer;
    match (source, target) {
        (Numeric { scale, .. }, Numeric { scale: target_scale, .. }) => scale <= target_scale,
        (Numeric { .. }, UnconstrainedNumeric) | (Real, DoublePrecision) => true,
        (_, Numeric { scale: 0.., .. } | UnconstrainedNumeric) if is_integer(source) => true,
        _ => source == target || is_integer(source) && is_integer(target),
    }
}

/// Returns the operands of a tree of `+` and `-`, each with whether it is subtracted.
fn split_sum(expression: &mut Expr) -> Vec<(&mut Expr, bool)> {
    use BinaryOperator::{Minus, Plus};
    let (mut terms, mut pending) = (Vec::new(), vec![(expression, false)]);
    while let Some((expression, is_negated)) = pending.pop() {
        match expression {
            Expr::Nested(inner) | Expr::UnaryOp { op: UnaryOperator::Plus, expr: inner } => {
                pending.push((inner, is_negated));
            }
            Expr::UnaryOp { op: UnaryOperator::Minus, expr } => pending.push((expr, !is_negated)),
            Expr::BinaryOp { left, op: operator @ (Plus | Minus), right } => {
                pending.push((right, is_negated != (*operator == Minus)));
                pending.push((left, is_negated));
            }
            term => terms.push((term, is_negated)),
        }
    }
    terms
}

/// Returns the query of `terms` in which the table of `scope` has only its key columns.
fn build_independence_query(
    scope: &TableScope,
    terms: Vec<Expr>,
    other_tables: &[ast::TableWithJoins],
) -> SqlResult<Arc<ast::Statement>> {
    let schema = &scope.table.schema;
    let quote_column = |&column: &usize| syntax::quote_name(&schema.columns[column].name);
    let key = schema.primary_key.iter().map(quote_column).join(", ");
    let (name, alias) =
        (syntax::quote_relation_name(&scope.table.sql_name), syntax::quote_name(&scope.alias));
    let mut from = syntax::parse_from_clause(&format!("(SELECT {key} FROM {name}) AS {alias}"))?;
    from.extend_from_slice(other_tables);
    syntax::build_select(syntax::build_projection(terms), from, None).map(Arc::new)
}

/// Returns the amount whose addition to `old_value` gives exactly `sum`. NULL counts as zero there.
fn compute_difference(sum: &Value, old_value: &Value) -> Option<Value> {
    match (sum, old_value) {
        (Value::Null, _) => None,
        (_, Value::Null) => Some(sum.clone()),
        (Value::Integer(sum), Value::Integer(old)) => sum.checked_sub(*old).map(Value::Integer),
        (Value::Decimal(sum), Value::Decimal(old)) => sum.checked_sub(*old).map(Value::Decimal),
        (&Value::Float(sum), &Value::Float(old)) => {
            let (sum, old) = (f64::from_bits(sum), f64::from_bits(old));
            (old + (sum - old) == sum).then(|| (sum - old).into())
        }
        (
            Value::Interval { months, days, nanoseconds },
            &Value::Interval { months: old_months, days: old_days, nanoseconds: old_time },
        ) => Some(Value::Interval {
            months: months.checked_sub(old_months)?,
            days: days.checked_sub(old_days)?,
            nanoseconds: nanoseconds.checked_sub(old_time)?,
        }),
        _ => None,
    }
}

fn negate_number(value: Value) -> Option<Value> {
    match value {
        Value::Integer(value) => value.checked_neg().map(Value::Integer),
        Value::Decimal(value) => value.checked_neg().map(Value::Decimal),
        Value::Float(bits) => Some((-f64::from_bits(bits)).into()),
        _ => None,
    }
}
