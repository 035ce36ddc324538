//! Bounds on the distinct values of expressions that map many values to one.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, ExprSchemable, Operator};
use rumordb_sql::match_arithmetic;

use super::ColumnEstimate;

const DAY_SECONDS: f64 = 86_400.0;

/// Returns the most values that `expression` yields, if the `column` that it reads bounds them.
pub(super) fn limit_distinct_count(
    expression: &Expr,
    column: &ColumnEstimate,
    schema: &DFSchema,
) -> Option<f64> {
    let count_units =
        |unit_size: f64| column.range.map(|(lowest, highest)| (highest - lowest) / unit_size + 1.0);
    if let Some((dividend, operator @ (Operator::Divide | Operator::Modulo), divisor)) =
        match_arithmetic(expression)
    {
        let Ok(ScalarValue::Float64(Some(divisor))) =
            divisor.as_literal()?.cast_to(&DataType::Float64)
        else {
            return None;
        };
        if !dividend.get_type(schema).ok()?.is_integer() {
            return None;
        }
        return if operator == Operator::Modulo {
            Some(divisor.abs())
        } else {
            count_units(divisor.abs().max(1.0))
        };
    }
    match expression {
        _ if expression.get_type(schema).ok()? == DataType::Date32 => count_units(DAY_SECONDS),
        Expr::Column(_) => None,
        Expr::Case(_) => count_constant_results(expression),
        Expr::ScalarFunction(call) if call.name() == "to_char" => {
            let format = find_text_argument(call)?.to_ascii_uppercase();
            let has_time =
                ["HH", "MI", "SS", "MS", "US"].iter().any(|field| format.contains(field));
            count_units(DAY_SECONDS).filter(|_| !has_time)
        }
        Expr::ScalarFunction(call) if call.name() == "date_trunc" => {
            count_units(find_time_unit(call)?.0)
        }
        Expr::ScalarFunction(call) if call.name().starts_with("date_part") => {
            let (unit_seconds, values_per_cycle) = find_time_unit(call)?;
            Some(count_units(unit_seconds).unwrap_or(f64::INFINITY).min(values_per_cycle))
        }
        _ if expression.is_volatile_node() => None,
        _ => {
            let mut counts = Vec::new();
            let limit_operand = |operand| {
                counts.push(limit_distinct_count(operand, column, schema));
                Ok(TreeNodeRecursion::Continue)
            };
            expression.apply_children(limit_operand).ok()?;
            counts.into_iter().product()
        }
    }
}

/// Returns the typical number of values of `expression`, if it divides its operands into ranges.
pub(super) fn count_ranges(expression: &Expr) -> Option<f64> {
    match expression {
        Expr::Alias(alias) => count_ranges(&alias.expr),
        Expr::Case(_) => count_constant_results(expression),
        Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
            ("range_index", _) => Some(1000.0),
            // Amounts span about a dozen factors of two.
            (
                "logarithmic_bucket",
                [_, Expr::Literal(ScalarValue::Int32(Some(precision)), _), ..],
            ) => Some(12.0 * 2_f64.powi(*precision)),
            _ => None,
        },
        _ => None,
    }
}

/// Returns the number of results of nested `CASE` expressions, if all are literals.
fn count_constant_results(expression: &Expr) -> Option<f64> {
    let Expr::Case(case) = expression else { return expression.as_literal().map(|_| 1.0) };
    let results = case.when_then_expr.iter().map(|branch| count_constant_results(&branch.1));
    results.chain([case.else_expr.as_deref().map_or(Some(1.0), count_constant_results)]).sum()
}

/// Returns the seconds in the unit that `call` names, and its number of values in the next unit.
fn find_time_unit(call: &ScalarFunction) -> Option<(f64, f64)> {
    Some(match find_text_argument(call)?.to_ascii_lowercase().as_str() {
        "minute" => (60.0, 60.0),
        "hour" => (3600.0, 24.0),
        "day" => (DAY_SECONDS, 31.0),
        "dow" | "isodow" => (DAY_SECONDS, 7.0),
        "week" => (7.0 * DAY_SECONDS, 53.0),
        "month" => (30.0 * DAY_SECONDS, 12.0),
        "quarter" => (91.0 * DAY_SECONDS, 4.0),
        "year" => (365.0 * DAY_SECONDS, f64::INFINITY),
        _ => return None,
    })
}

fn find_text_argument(call: &ScalarFunction) -> Option<&str> {
    call.args.iter().find_map(|argument| argument.as_literal()?.try_as_str()?)
}
