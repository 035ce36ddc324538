//! Recognizes the assignments that add an amount to their column, and computes that amount.
//!
//! `SET c = c - x - y` is an increment if neither `x` nor `y` reads the row, apart from its primary
//! key. It is written as the amount, not as the result, so concurrent increments all count.
//!
//! Drivers and ORMs spell such a sum in many ways. So the term that holds the column, its *base*, may
//! be inside a cast that loses nothing, be the first argument of `coalesce` if it is `NOT NULL`,
//! or be in each result of a
//! `CASE`. For a column that is not NULL, each of those grows by as much as the column does. A cast that
//! rounds a sum does not, so it makes the statement an assignment that reads the row.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DECIMAL256_MAX_PRECISION, DataType, Decimal256Type, i256};
use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, CastKind, Expr, UnaryOperator};
use itertools::Itertools;
use rumordb_sql::{ResultColumn, cast_array, convert_sql_type};
use rumordb_types::increment::convert_to_exact;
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
    /// The sum in which the column counts as zero if it is NULL. Without an exact operand, the amount is
    /// this value minus the old one. So the result has PostgreSQL's rounding, as in `quantity + 0.5`.
    pub sum: Expr,
    /// The same for a row that could not be read. From zero, `n - 2000000000 - 2000000000` overflows an
    /// `integer` although its result may fit, so the base and its casts have types that hold any amount.
    pub wide_sum: Expr,
    /// The casts around the base whose operands have further terms.
    pub casts: Option<BaseCasts>,
    /// A query that binds only if the other terms do not read the row. It exists if a subquery has
    /// a name that only the binder can resolve, as in `quantity - (SELECT sum(quantity) FROM lines)`.
    pub independence_query: Option<Arc<ast::Statement>>,
    /// The results that the `CHECK` constraints allow.
    pub bounds: Option<Bounds>,
}

/// Casts that lose nothing only if their operands have suitable types, which the binder must infer.
pub struct BaseCasts {
    /// Returns the operand of each cast.
    pub query: Arc<ast::Statement>,
    target_types: Vec<ColumnType>,
}

impl BaseCasts {
    /// Returns whether any cast may change its operand, given the result `columns` of the query.
    pub fn may_round(&self, columns: &[ResultColumn]) -> bool {
        let mut casts = columns.iter().zip(&self.target_types);
        casts.any(|(operand, &target)| !is_lossless_cast(operand.column_type, target))
    }

    fn build(
        scope: &TableScope,
        casts: Vec<(Expr, ColumnType)>,
        other_tables: &[ast::TableWithJoins],
    ) -> SqlResult<Self> {
        let (operands, target_types) = casts.into_iter().unzip();
        let table = syntax::quote_relation_name(&scope.table.sql_name);
        Ok(Self { query: build_term_query(scope, &table, operands, other_tables)?, target_types })
    }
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
        let result = strip_assignment_cast(expression, column_type);
        let (mut sum, mut wide_sum) = (result.clone(), result.clone());
        let (Some(terms), Some(wide_terms)) = (
            Terms::match_sum(scope, column, &mut sum),
            Terms::match_sum(scope, column, &mut wide_sum),
        ) else {
            return Ok(None);
        };
        let has_old_value = Expr::IsNotNull(terms.bases[0].clone().into());
        for base in terms.bases {
            *base = replace_null_with_zero(base)?;
        }
        let has_casts = !terms.cast_types.is_empty();
        wide_terms.widen_types(column_type)?;
        let casts = (!terms.cast_sums.is_empty())
            .then(|| BaseCasts::build(scope, terms.cast_sums, other_tables))
            .transpose()?;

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
        // A stored NULL stays NULL, whatever the other terms add up to.
        let may_overflow = has_casts
            || get_type_family(column_type) == TypeFamily::Integer && split_sum(&mut sum).len() > 2;
        if may_overflow
            && scope.table.schema.columns[column].is_nullable
            && !syntax::contains_expression(&sum, syntax::is_subquery)
        {
            sum = Expr::Case {
                case_token: AttachedToken::empty(),
                end_token: AttachedToken::empty(),
                operand: None,
                conditions: vec![ast::CaseWhen {
                    condition: has_old_value,
                    result: result.clone(),
                }],
                else_result: Some(wide_sum.clone().into()),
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
        Ok(Some(Self {
            operand,
            expression,
            sum,
            wide_sum,
            casts,
            independence_query,
            bounds: None,
        }))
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
        let amount = narrow_integer(column_type, amount);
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

/// Returns `expression` without an outer cast that rounds as `column_type` does, and has at least its range.
/// The assignment converts a sum in the same way, and an amount must be neither rounded nor limited by that cast.
fn strip_assignment_cast(expression: &Expr, column_type: ColumnType) -> &Expr {
    use ColumnType::{BigInt, Integer, Numeric, SmallInt};
    let is_redundant = |target| match (column_type, target) {
        (SmallInt, Integer | BigInt) | (Integer, BigInt) => true,
        (
            Numeric { precision, scale },
            Numeric { precision: cast_precision, scale: cast_scale },
        ) => scale == cast_scale && precision <= cast_precision,
        _ => target == column_type,
    };
    match syntax::strip_parentheses(expression) {
        Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, .. }
            if convert_sql_type(data_type).is_ok_and(is_redundant) =>
        {
            expr
        }
        _ => expression,
    }
}

fn replace_null_with_zero(base: &Expr) -> SqlResult<Expr> {
    syntax::build_call("coalesce", [base.clone(), parser::parse_expression("'0'")?])
}

/// Returns a type with the scale of the exact `column_type`, that holds the amount of any of its increments.
fn find_wide_type(column_type: ColumnType) -> Option<ast::DataType> {
    let build_numeric = |scale: i8| {
        let precision = MAX_NUMERIC_PRECISION.into();
        ast::DataType::Numeric(ast::ExactNumberInfo::PrecisionAndScale(precision, scale.into()))
    };
    match column_type {
        ColumnType::SmallInt | ColumnType::Integer => Some(ast::DataType::BigInt(None)),
        ColumnType::BigInt => Some(build_numeric(0)),
        ColumnType::Numeric { scale, .. } => Some(build_numeric(scale)),
        _ => None,
    }
}

/// Returns `value`, a sum or an amount for a column of `column_type`, as an integer if it is one that fits 64 bits.
pub(super) fn narrow_integer(column_type: ColumnType, value: Value) -> Value {
    match (get_type_family(column_type), &value) {
        (TypeFamily::Integer, &Value::Decimal(wide)) => {
            wide.try_into().map_or(value, Value::Integer)
        }
        _ => value,
    }
}

/// Returns the exact type that holds the difference of any two values of `column_type`, or
/// `column_type` if there is none.
pub(super) fn get_amount_type(column_type: ColumnType) -> ColumnType {
    match column_type {
        ColumnType::SmallInt => ColumnType::Integer,
        ColumnType::Integer => ColumnType::BigInt,
        ColumnType::BigInt => ColumnType::Numeric { precision: 20, scale: 0 },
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
    /// The types of the casts around them.
    cast_types: Vec<&'a mut ast::DataType>,
    /// The operand and the type of each of those casts whose operand is more than `column`.
    cast_sums: Vec<(Expr, ColumnType)>,
    /// The expressions that decide the amount.
    others: Vec<&'a Expr>,
    /// Whether any of them is added or subtracted. `SET c = c` is an assignment.
    has_amount: bool,
}

impl<'a> Terms<'a> {
    /// Returns the parts of `sum`, if it adds an amount to `column`.
    fn match_sum(scope: &'a TableScope, column: usize, sum: &'a mut Expr) -> Option<Self> {
        let (bases, cast_types, cast_sums, others) = Default::default();
        let mut terms =
            Self { scope, column, bases, cast_types, cast_sums, others, has_amount: false };
        (terms.add_sum(sum) && !terms.bases.is_empty() && terms.has_amount).then_some(terms)
    }

    /// Turns the sum of a column of `column_type` into [`Increment::wide_sum`].
    fn widen_types(self, column_type: ColumnType) -> SqlResult<()> {
        let is_integer = get_type_family(column_type) == TypeFamily::Integer;
        for base in self.bases {
            let value = replace_null_with_zero(base)?;
            *base = match find_wide_type(column_type).filter(|_| is_integer) {
                Some(data_type) => syntax::build_cast(value, data_type),
                None => value,
            };
        }
        for data_type in self.cast_types {
            if let Some(wide_type) = find_wide_type(convert_sql_type(data_type)?) {
                *data_type = wide_type;
            }
        }
        Ok(())
    }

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
                let Ok(target) = convert_sql_type(data_type) else { return false };
                if self.scope.match_column(expr) != Some(self.column) {
                    self.cast_sums.push((Expr::clone(expr), target));
                }
                self.cast_types.push(data_type);
                is_lossless_cast(source, target) && self.add_sum(expr)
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
    let table =
        format!("(SELECT {key} FROM {})", syntax::quote_relation_name(&scope.table.sql_name));
    build_term_query(scope, &table, terms, other_tables)
}

/// Returns the query of `terms` over `other_tables` and `table`, which stands for the table of `scope`.
fn build_term_query(
    scope: &TableScope,
    table: &str,
    terms: Vec<Expr>,
    other_tables: &[ast::TableWithJoins],
) -> SqlResult<Arc<ast::Statement>> {
    let alias = syntax::quote_name(&scope.alias);
    let mut from = syntax::parse_from_clause(&format!("{table} AS {alias}"))?;
    from.extend_from_slice(other_tables);
    syntax::build_select(syntax::build_projection(terms), from, None).map(Arc::new)
}

/// Returns the amount whose addition to `old_value` gives exactly `sum`. NULL counts as zero there.
/// The difference of integers has 128 bits.
fn compute_difference(sum: &Value, old_value: &Value) -> Option<Value> {
    match (sum, old_value) {
        (Value::Null, _) => None,
        (_, Value::Null) => Some(sum.clone()),
        (Value::Integer(_) | Value::Decimal(_), _) => {
            convert_to_exact(sum)?.checked_sub(convert_to_exact(old_value)?).map(Value::Decimal)
        }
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
