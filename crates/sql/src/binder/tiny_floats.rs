//! Roundings of products and sums whose operands are floats below 1e-29, cast to NUMERIC.
//!
//! Such a cast fails, because it would lose digits. These rules avoid it where those digits provably
//! do not change the rounded result.

use arrow::datatypes::{DECIMAL256_MAX_PRECISION, DataType, i256};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::functions::math::expr_fn::abs;
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator, cast, lit, when};

use super::coercion::{match_numeric_cast, prepare_rounding};
use super::decorrelation::has_subquery;
use crate::functions::internal::InternalFunction;
use crate::sql_type::{ROUNDED_NUMERIC, ROUNDED_NUMERIC_SCALE};
use crate::{build_arithmetic, match_arithmetic};

/// A cast to a NUMERIC loses no digit of a float from `10^-MAX_EXACT_EXPONENT` up.
const MAX_EXACT_EXPONENT: u32 = 29;

fn build_decimal(unscaled: i128, scale: i8) -> Expr {
    lit(ScalarValue::Decimal256(Some(i256::from_i128(unscaled)), DECIMAL256_MAX_PRECISION, scale))
}

fn is_repeatable(expression: &Expr) -> bool {
    !expression.is_volatile() && !has_subquery(expression)
}

/// Returns `round(operand)` if `operand` sums a cast. The values that are too small lose their last
/// digits, and the result is an error unless both ends of the resulting error interval round alike.
pub(super) fn round_sum(
    operand: &Expr,
    result_type: &DataType,
    round: impl Fn(Expr) -> Result<Expr>,
) -> Result<Option<Expr>> {
    const SCALE: i8 = ROUNDED_NUMERIC_SCALE - 1;
    let Expr::AggregateFunction(call) = operand else { return Ok(None) };
    let [argument] = &call.params.args[..] else { return Ok(None) };
    if call.func.name() != "sum"
        || call.params.distinct
        || match_numeric_cast(argument).is_none()
        || !is_repeatable(operand)
    {
        return Ok(None);
    }
    let value = prepare_rounding(argument.clone(), 0)?;
    let limit = build_decimal(10_i128.pow(SCALE as u32 - MAX_EXACT_EXPONENT), SCALE);
    let is_tiny = abs(value.clone()).lt(limit).and(value.clone().not_eq(build_decimal(0, SCALE)));
    let (mut sum, mut tiny_count) = (call.clone(), call.clone());
    sum.params.args = vec![cast(value, ROUNDED_NUMERIC)];
    (tiny_count.func, tiny_count.params.args) = (count_udaf(), vec![when(is_tiny, lit(1)).end()?]);
    let unit = build_decimal(10, ROUNDED_NUMERIC_SCALE);
    let error = build_arithmetic(Expr::AggregateFunction(tiny_count), Operator::Multiply, unit);
    let round_bound = |operator| {
        round(build_arithmetic(Expr::AggregateFunction(sum.clone()), operator, error.clone()))
    };
    let message = format!(
        "value underflows numeric format: the rounded sum depends on values below 1e-{MAX_EXACT_EXPONENT}"
    );
    let failure =
        InternalFunction::Raise.build_call(vec![lit("22003"), lit(message)], result_type)?;
    let lower = round_bound(Operator::Minus)?;
    when(lower.clone().not_eq(round_bound(Operator::Plus)?), failure).otherwise(lower).map(Some)
}

/// Makes `round` and `trunc` in `node` return 0 for a product with a cast float that is far below their
/// last digit. This follows the grouping, which must recognize the product as a key.
pub(super) fn skip_tiny_products(node: LogicalPlan) -> Result<LogicalPlan> {
    let mut has_product = false;
    node.apply_expressions(|expression| {
        has_product |= expression.exists(|part| Ok(match_rounded_product(part).is_some()))?;
        Ok(TreeNodeRecursion::Continue)
    })?;
    if !has_product {
        return Ok(node);
    }
    let (schema, name_preserver) = (merge_schema(&node.inputs()), NamePreserver::new(&node));
    let rewrite_part = |part: Expr| {
        if let Some(product) = match_rounded_product(&part).filter(|_| is_repeatable(&part))
            && let Some(estimate) = estimate_product(product, &schema)
            && let Ok(DataType::Decimal128(precision, scale)) = part.get_type(&schema)
        {
            let is_tiny = abs(estimate).lt(lit(10_f64.powi(-i32::from(scale) - 1)));
            let zero = lit(ScalarValue::Decimal128(Some(0), precision, scale));
            return when(is_tiny, zero).otherwise(part).map(Transformed::yes);
        }
        Ok(Transformed::no(part))
    };
    let rewritten = node.map_expressions(|expression| {
        let name = name_preserver.save(&expression);
        let rewritten = expression.transform_up(rewrite_part)?;
        Ok(rewritten.update_data(|expression| name.restore(expression)))
    })?;
    Ok(rewritten.data)
}

/// Returns the operand if `expression` is `round` or `trunc` of a product with a cast as a factor.
fn match_rounded_product(expression: &Expr) -> Option<&Expr> {
    let [operand, name, _] = InternalFunction::RoundNumeric.match_call(expression)? else {
        return None;
    };
    let factors = list_factors(operand);
    (matches!(name.as_literal()?.try_as_str()??, "round" | "trunc")
        && factors.into_iter().any(|factor| match_numeric_cast(factor).is_some()))
    .then_some(operand)
}

#[recursive::recursive]
fn list_factors(expression: &Expr) -> Vec<&Expr> {
    match match_arithmetic(expression) {
        Some((left, Operator::Multiply, right)) => [left, right].map(list_factors).concat(),
        _ => vec![expression],
    }
}

/// Returns `product` in floating-point arithmetic that cannot fail, or `None` if it casts a text.
fn estimate_product(product: &Expr, schema: &DFSchema) -> Option<Expr> {
    let estimate_factor = |factor| {
        let source = match_numeric_cast(factor).unwrap_or(factor);
        source.get_type(schema).ok()?.is_numeric().then(|| cast(source.clone(), DataType::Float64))
    };
    let factors: Option<Vec<_>> = list_factors(product).into_iter().map(estimate_factor).collect();
    factors?.into_iter().reduce(std::ops::Mul::mul)
}
