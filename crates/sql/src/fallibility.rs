//! Which expressions can raise an error.
//!
//! A rewrite must not evaluate such an expression for a row that the query excludes from it, as
//! `CASE WHEN size <> 0 THEN 10 / size END` excludes the rows in which `size` is 0.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, Operator};

use crate::functions::decimal::find_decimal_size;
use crate::functions::extraction::is_cyclic_field;
use crate::match_arithmetic;

/// The functions that have a result for all arguments.
const TOTAL_FUNCTIONS: [&str; 9] = [
    "coalesce",
    "date_part[double precision]",
    "date_trunc",
    "disjunction",
    "greatest",
    "least",
    "nullif",
    "order_key",
    "row_in_list",
];

/// Returns whether `expression` may raise an error for some row of `schema`. A sum or product of
/// NUMERIC values that exceeds 38 digits does not count.
pub fn can_fail(expression: &Expr, schema: &DFSchema) -> bool {
    expression.exists(|part| Ok(can_operation_fail(part, schema))).unwrap_or(true)
}

/// Like [`can_fail`], for the root of `expression` without its operands.
pub(crate) fn can_operation_fail(expression: &Expr, schema: &DFSchema) -> bool {
    match (expression, match_arithmetic(expression)) {
        (_, Some((_, Operator::Divide | Operator::Modulo, divisor))) => {
            !divisor.as_literal().is_some_and(is_positive)
        }
        (Expr::Negative(_), _) | (_, Some(_)) => {
            !expression.get_type(schema).is_ok_and(|data_type| data_type.is_decimal())
        }
        (Expr::Cast(cast), _) => !(cast.expr.get_type(schema))
            .is_ok_and(|source| is_widening_cast(&source, cast.field.data_type())),
        // The year of `infinity` is not an integer.
        (Expr::ScalarFunction(call), _) if call.name() == "date_part" => !call.args[0]
            .as_literal()
            .and_then(|field| field.try_as_str()?)
            .is_some_and(is_cyclic_field),
        (Expr::ScalarFunction(call), _) => {
            !call.args.is_empty() && !TOTAL_FUNCTIONS.contains(&call.name())
        }
        _ => false,
    }
}

fn is_positive(value: &ScalarValue) -> bool {
    ScalarValue::new_zero(&value.data_type()).is_ok_and(|zero| *value > zero)
}

fn is_widening_cast(source: &DataType, target: &DataType) -> bool {
    let count_integer_digits =
        |data_type| find_decimal_size(data_type).map(|(precision, scale)| precision as i8 - scale);
    match target {
        _ if source == target || target.is_string() => true,
        DataType::Float64 => source.is_numeric(),
        _ if target.is_integer() => {
            source.is_integer() && source.primitive_width() <= target.primitive_width()
        }
        _ => (count_integer_digits(source).zip(count_integer_digits(target)))
            .is_some_and(|(source_count, target_count)| source_count <= target_count),
    }
}
