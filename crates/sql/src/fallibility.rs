//! Which expressions can raise an error.
//!
//! A rewrite must not evaluate such an expression for a row that the query excludes from it, as
//! `CASE WHEN size <> 0 THEN 10 / size END` excludes the rows in which `size` is 0.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator};

use crate::functions::decimal::find_decimal_size;
use crate::functions::extraction::is_cyclic_field;
use crate::match_arithmetic;

/// The functions that have a result for all arguments.
const TOTAL_FUNCTIONS: [&str; 12] = [
    "coalesce",
    "date_part[double precision]",
    "date_trunc",
    "disjunction",
    "first_argument",
    "first_extreme",
    "greatest",
    "least",
    "nullif",
    "order_key",
    "quotient_scale",
    "row_in_list",
];

/// A longer pattern of `LIKE` may exceed the size limit of a regular expression.
const MAX_INFALLIBLE_PATTERN_BYTES: usize = 200;

/// Returns whether `expression` may raise an error for some row of `schema`. A sum or product of
/// NUMERIC values that exceeds 38 digits does not count.
pub fn can_fail(expression: &Expr, schema: &DFSchema) -> bool {
    expression.exists(|part| Ok(can_operation_fail(part, schema))).unwrap_or(true)
}

/// Like [`can_fail`], for the root of `expression` without its operands.
pub(crate) fn can_operation_fail(expression: &Expr, schema: &DFSchema) -> bool {
    match (expression, match_arithmetic(expression)) {
        // The quotient of a float or an interval can be out of range.
        (_, Some((_, Operator::Divide | Operator::Modulo, divisor))) => {
            !divisor.as_literal().is_some_and(is_positive)
                || !(expression.get_type(schema))
                    .is_ok_and(|data_type| data_type.is_integer() || data_type.is_decimal())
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

/// Like [`can_fail`], but also counts NUMERIC results that may exceed 38 digits.
pub(crate) fn can_fail_or_overflow(expression: &Expr, schema: &DFSchema) -> bool {
    // Below the highest precision, the type of a result holds every possible value.
    let can_overflow = |part: &Expr| {
        Ok(match_arithmetic(part).is_some()
            && matches!(
                part.get_type(schema)?,
                DataType::Decimal128(DECIMAL128_MAX_PRECISION, _) | DataType::Decimal256(..)
            ))
    };
    can_fail(expression, schema) || expression.exists(can_overflow).unwrap_or(true)
}

/// The strictest form of [`can_fail`] for security barriers. It accepts only listed operations, and
/// counts errors that need a crafted operand too: whether one is raised tells what a hidden row holds.
pub(crate) fn can_reveal_row(expression: &Expr, schema: &DFSchema) -> bool {
    let is_listed = |part: &Expr| match part {
        _ if match_arithmetic(part).is_some() => true,
        Expr::BinaryExpr(binary) => {
            use Operator::*;
            matches!(
                binary.op,
                And | Or | Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom
            )
        }
        Expr::Like(like) => (like.pattern.as_literal().and_then(|pattern| pattern.try_as_str()?))
            .is_some_and(|pattern| pattern.len() <= MAX_INFALLIBLE_PATTERN_BYTES),
        // Rounding to a lower scale can add an integer digit.
        Expr::Cast(cast) => match (cast.expr.get_type(schema), cast.field.data_type()) {
            (Ok(DataType::Decimal128(_, source)), DataType::Decimal128(_, target)) => {
                source <= *target
            }
            _ => true,
        },
        Expr::ScalarFunction(call) => !call.name().starts_with("date_"),
        Expr::Alias(_)
        | Expr::Between(_)
        | Expr::Case(_)
        | Expr::Column(_)
        | Expr::InList(_)
        | Expr::IsFalse(_)
        | Expr::IsNotFalse(_)
        | Expr::IsNotNull(_)
        | Expr::IsNotTrue(_)
        | Expr::IsNull(_)
        | Expr::IsTrue(_)
        | Expr::Literal(..)
        | Expr::Negative(_)
        | Expr::Not(_) => true,
        _ => false,
    };
    can_fail_or_overflow(expression, schema)
        || expression.exists(|part| Ok(!is_listed(part))).unwrap_or(true)
}

/// Returns for each column of `plan` whether a condition on it can come to contain an expression that
/// `is_fallible`, when it moves down and the definitions of columns are substituted into it.
#[recursive::recursive]
pub(crate) fn list_fallible_columns(
    plan: &LogicalPlan,
    is_fallible: fn(&Expr, &DFSchema) -> bool,
) -> Vec<bool> {
    let inputs: Vec<_> = (plan.inputs().into_iter())
        .map(|input| (input.schema(), list_fallible_columns(input, is_fallible)))
        .collect();
    let reads_fallible_input = |expression: &Expr| {
        inputs.iter().any(|(schema, columns)| reads_fallible_column(expression, schema, columns))
    };
    let is_fallible_output =
        |output: &Expr| is_fallible(output, inputs[0].0) || reads_fallible_input(output);
    let column_count = plan.schema().fields().len();
    match plan {
        LogicalPlan::Projection(projection) => {
            projection.expr.iter().map(is_fallible_output).collect()
        }
        LogicalPlan::Aggregate(aggregate) => (0..column_count)
            .map(|index| aggregate.group_expr.get(index).is_some_and(is_fallible_output))
            .collect(),
        LogicalPlan::Limit(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Union(_)
        | LogicalPlan::Window(_) => (0..column_count)
            .map(|index| inputs.iter().any(|(_, columns)| columns.get(index) == Some(&true)))
            .collect(),
        // A condition on a column is copied to the columns that a join equates with it.
        LogicalPlan::Filter(_) | LogicalPlan::Join(_)
            if !plan.expressions().iter().any(reads_fallible_input) =>
        {
            let columns = plan.schema().columns().into_iter();
            columns.map(|column| reads_fallible_input(&Expr::Column(column))).collect()
        }
        _ => vec![inputs.iter().any(|(_, columns)| columns.contains(&true)); column_count],
    }
}

/// Returns whether `expression` reads a column of `schema` that is true in `fallible_columns`.
pub(crate) fn reads_fallible_column(
    expression: &Expr,
    schema: &DFSchema,
    fallible_columns: &[bool],
) -> bool {
    let columns = expression.column_refs().into_iter();
    columns
        .filter_map(|column| schema.maybe_index_of_column(column))
        .any(|index| fallible_columns[index])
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
