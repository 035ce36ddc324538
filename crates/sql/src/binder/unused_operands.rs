//! Operands on whose value a result does not depend, as in `round(sum(x), NULL)` and `sum(x) = ANY ('{}')`.
//!
//! An aggregate or a set-returning function in such an operand still decides the row count of its query.

use datafusion::common::Result;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::Expr;

use super::set_function::list_set_calls;
use super::typed::Typed;
use crate::functions::internal::InternalFunction;

/// Returns whether `expression` has an aggregate or a set-returning function.
pub(super) fn affects_row_count(expression: &Expr) -> bool {
    let is_call = |part: &Expr| Ok(matches!(part, Expr::AggregateFunction(_) | Expr::Unnest(_)));
    expression.exists(is_call).unwrap_or(true)
}

/// Returns `value`, with those of its `operands` whose effect on the row count it has lost.
pub(super) fn restore_operands(value: Typed, mut operands: Vec<Expr>) -> Result<Typed> {
    if operands.is_empty() {
        return Ok(value);
    }
    let has_aggregate = |expression: &Expr| {
        expression.exists(|part| Ok(matches!(part, Expr::AggregateFunction(_)))).unwrap_or(true)
    };
    let (is_aggregated, set_calls) =
        (has_aggregate(&value.expression), list_set_calls([&value.expression]));
    operands.retain(|operand| {
        !is_aggregated && has_aggregate(operand)
            || list_set_calls([operand]).iter().any(|call| !set_calls.contains(call))
    });
    attach_operands(value, operands)
}

/// Returns `value` as an expression that also evaluates `operands`.
pub(super) fn attach_operands(value: Typed, mut operands: Vec<Expr>) -> Result<Typed> {
    if operands.is_empty() {
        return Ok(value);
    }
    operands.insert(0, value.expression);
    let expression =
        InternalFunction::FirstArgument.build_call(operands, &value.sql_type.to_arrow())?;
    Ok(Typed { expression, ..value })
}
