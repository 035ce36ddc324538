//! Proofs that an expression of one column is constant on a range of that column.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};

use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator};
use rumordb_sql::{build_date_trunc, match_arithmetic, match_utc_cast};

use crate::specification::get_function_name;

/// Returns monotonic expressions that determine `expression`. If each has equal values at both ends
/// of a range, it is constant on the range, and so is `expression`.
pub(super) fn list_determinants(expression: &Expr, schema: &DFSchema) -> Result<Vec<Expr>> {
    let mut determinants = Vec::new();
    expression.apply(|part| {
        let determinant = match is_monotonic(part, schema) {
            true => Some(part.clone()),
            false => find_enclosing_period(part, schema),
        };
        let is_determined = determinant.is_some();
        determinants.extend(determinant);
        Ok(if is_determined { TreeNodeRecursion::Jump } else { TreeNodeRecursion::Continue })
    })?;
    Ok(determinants)
}

/// Returns the unit and the operand if `expression` calls `function` on a time in UTC.
pub(super) fn match_temporal_call<'a>(
    expression: &'a Expr,
    function: &str,
    schema: &DFSchema,
) -> Option<(String, &'a Expr)> {
    let Expr::ScalarFunction(call) = expression else { return None };
    let [Expr::Literal(unit, _), operand] = call.args.as_slice() else { return None };
    let is_match =
        get_function_name(call) == function && is_utc_time(&operand.get_type(schema).ok()?);
    Some((unit.try_as_str()??.to_lowercase(), operand)).filter(|_| is_match)
}

/// Returns whether `expression` never decreases, or never increases, as its column increases.
fn is_monotonic(expression: &Expr, schema: &DFSchema) -> bool {
    let has_type = |operand: &Expr, predicate: fn(&DataType) -> bool| {
        operand.get_type(schema).is_ok_and(|data_type| predicate(&data_type))
    };
    let is_exact: fn(&DataType) -> bool =
        |data_type| data_type.is_integer() || data_type.is_decimal();
    if let Some((_, operand)) = match_temporal_call(expression, "date_trunc", schema) {
        return is_monotonic(operand, schema);
    }
    if let Some((operand, operator, Expr::Literal(..))) = match_arithmetic(expression) {
        return operator != Operator::Modulo
            && has_type(operand, is_exact)
            && has_type(expression, is_exact)
            && is_monotonic(operand, schema);
    }
    match expression {
        Expr::Column(_) => true,
        _ if let Some(operand) = match_utc_cast(expression) => {
            let keeps_order = |class| has_type(operand, class) && has_type(expression, class);
            (keeps_order(is_exact) || keeps_order(is_utc_time)) && is_monotonic(operand, schema)
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
            matches!(op, Operator::Lt | Operator::LtEq | Operator::Gt | Operator::GtEq)
                && matches!(**right, Expr::Literal(..))
                && is_monotonic(left, schema)
        }
        _ => false,
    }
}

/// For a field of a time, such as its hour, returns the start of the period in which it is constant.
fn find_enclosing_period(expression: &Expr, schema: &DFSchema) -> Option<Expr> {
    let (period, operand) = match match_temporal_call(expression, "date_part", schema) {
        Some((field, operand)) => match field.as_str() {
            "year" | "quarter" | "month" | "week" | "day" | "hour" | "minute" => (field, operand),
            "dow" | "isodow" | "doy" => ("day".into(), operand),
            _ => return None,
        },
        None => ("day".into(), match_date_format(expression)?),
    };
    let is_timestamp = operand.get_type(schema).is_ok_and(|data_type| {
        matches!(data_type, DataType::Timestamp(..)) && is_utc_time(&data_type)
    });
    (is_timestamp && is_monotonic(operand, schema))
        .then(|| build_date_trunc(&period, operand.clone()))
}

/// Returns the operand if `expression` is `to_char` with a format that shows only a date.
fn match_date_format(expression: &Expr) -> Option<&Expr> {
    const DATE_PATTERNS: [&str; 11] =
        ["YYYY", "YY", "MONTH", "MON", "MM", "DAY", "DY", "DD", "WW", "Q", "FM"];
    let Expr::ScalarFunction(call) = expression else { return None };
    let [operand, Expr::Literal(format, _)] = call.args.as_slice() else { return None };
    let format = format.try_as_str()??.to_uppercase();
    let separators = DATE_PATTERNS.iter().fold(format, |rest, pattern| rest.replace(pattern, " "));
    (get_function_name(call) == "to_char"
        && separators.chars().all(|character| " -/.,".contains(character)))
    .then_some(operand)
}

/// Local time is not monotonic where daylight saving time ends.
fn is_utc_time(data_type: &DataType) -> bool {
    match data_type {
        DataType::Timestamp(_, zone) => matches!(zone.as_deref(), None | Some("UTC" | "+00:00")),
        other => *other == DataType::Date32,
    }
}
