//! The fraction of rows that satisfy a predicate.

use std::collections::HashSet;

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use itertools::Itertools;
use rumordb_types::Value;
use rumordb_types::array::read_value;
use rumordb_types::hash::hash_value;

use super::{ColumnEstimate, Estimate, find_source_column};

const PATTERN_SELECTIVITY: f64 = 0.1;
const DEFAULT_SELECTIVITY: f64 = 0.33;

/// Estimates the fraction of `input`, whose columns `schema` names, that satisfies `predicate`.
pub(crate) fn estimate_selectivity(input: &Estimate, predicate: &Expr, schema: &DFSchema) -> f64 {
    apply_predicate(input, predicate, schema).row_count / input.row_count
}

/// Estimates the rows of `input` that satisfy `predicate`.
///
/// Each conjunct narrows its column for the next, so that two bounds select their interval.
pub(super) fn apply_predicate(input: &Estimate, predicate: &Expr, schema: &DFSchema) -> Estimate {
    let mut estimate = input.clone();
    for conjunct in split_conjunction(predicate) {
        let selectivity = estimate_conjunct(&estimate, conjunct, schema).clamp(0.0, 1.0);
        let narrowed = narrow_column(&estimate, conjunct, schema, selectivity);
        estimate = estimate.sample_rows(selectivity);
        if let Some((index, column)) = narrowed {
            estimate.columns[index] = column;
        }
    }
    let row_count = estimate.row_count;
    estimate.set_row_count(row_count)
}

fn estimate_conjunct(input: &Estimate, predicate: &Expr, schema: &DFSchema) -> f64 {
    let estimate_operand = |operand| input.estimate_expression(operand, schema);
    let estimate_nested = |nested| estimate_selectivity(input, nested, schema);
    let negate = |is_negated, fraction: f64| if is_negated { 1.0 - fraction } else { fraction };
    if let Some((operand, operator, constant)) = match_comparison(predicate) {
        return estimate_comparison(&estimate_operand(operand), operator, constant);
    }
    match predicate {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            1.0 - (1.0 - estimate_nested(left)) * (1.0 - estimate_nested(right))
        }
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::Eq | Operator::NotEq), right }) => {
            let counts = [left, right].map(|operand| estimate_operand(operand).distinct_count);
            negate(*op == Operator::NotEq, 1.0 / counts[0].max(counts[1]))
        }
        Expr::InList(list) => {
            let column = estimate_operand(&list.expr);
            let fractions = list.list.iter().map(|item| match item.as_literal() {
                Some(constant) => estimate_equality(&column, constant),
                None => 1.0 / column.distinct_count,
            });
            negate(list.negated, fractions.sum())
        }
        Expr::Like(like) | Expr::SimilarTo(like) => negate(like.negated, PATTERN_SELECTIVITY),
        Expr::Column(_) if !estimate_operand(predicate).heavy_hitters.is_empty() => {
            estimate_equality(&estimate_operand(predicate), &true.into())
        }
        Expr::IsNull(operand) => estimate_operand(operand).null_fraction,
        Expr::IsNotNull(operand) => 1.0 - estimate_operand(operand).null_fraction,
        Expr::Not(nested) => 1.0 - estimate_nested(nested),
        Expr::Alias(alias) => estimate_nested(&alias.expr),
        Expr::Literal(ScalarValue::Boolean(Some(true)), _) => 1.0,
        _ => DEFAULT_SELECTIVITY,
    }
}

/// Returns the parts of a comparison with a constant, with the constant on the right.
fn match_comparison(predicate: &Expr) -> Option<(&Expr, Operator, &ScalarValue)> {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Eq | NotEq | Lt | LtEq | Gt | GtEq), right }) =
        predicate
    else {
        return None;
    };
    match right.as_literal() {
        Some(constant) => Some((left, *op, constant)),
        None => Some((right, op.swap()?, left.as_literal()?)),
    }
}

fn estimate_comparison(column: &ColumnEstimate, operator: Operator, constant: &ScalarValue) -> f64 {
    let non_null_fraction = 1.0 - column.null_fraction;
    match operator {
        Operator::Eq => estimate_equality(column, constant),
        Operator::NotEq => non_null_fraction - estimate_equality(column, constant),
        _ => match (column.range, narrow_range(column, operator, constant)) {
            (Some(before), Some(after)) if before.1 > before.0 => {
                let fraction = (after.1 - after.0) / (before.1 - before.0);
                non_null_fraction * fraction.max(1.0 / column.distinct_count)
            }
            _ => non_null_fraction * DEFAULT_SELECTIVITY,
        },
    }
}

fn estimate_equality(column: &ColumnEstimate, constant: &ScalarValue) -> f64 {
    let hash = read_constant(constant).map(|value| hash_value(&value));
    let heavy_hitter = column.heavy_hitters.iter().find(|entry| Some(entry.0) == hash);
    heavy_hitter.map_or((1.0 - column.null_fraction) / column.distinct_count, |entry| entry.1)
}

/// Returns the index and the new estimate of the one column that `predicate` constrains.
fn narrow_column(
    input: &Estimate,
    predicate: &Expr,
    schema: &DFSchema,
    selectivity: f64,
) -> Option<(usize, ColumnEstimate)> {
    let comparison = match_comparison(predicate);
    let only_column =
        predicate.column_refs().into_iter().exactly_one().ok().cloned().map(Expr::Column);
    let operand = match predicate {
        Expr::BinaryExpr(BinaryExpr { op: Operator::Or, .. }) => only_column.as_ref()?,
        Expr::IsNotNull(operand) => &**operand,
        Expr::InList(list) => &list.expr,
        _ => comparison?.0,
    };
    let index = find_source_column(operand, schema)?;
    let mut column = input.columns[index].clone();
    let fraction = (selectivity / (1.0 - column.null_fraction)).min(1.0);
    if !predicate.exists(|part| Ok(matches!(part, Expr::IsNull(_)))).ok()? {
        column.null_fraction = 0.0;
    }
    column.distinct_count *= fraction;
    column.partition_distinct_count *= fraction;
    if let Expr::InList(list) = predicate
        && !list.negated
    {
        column.distinct_count = column.distinct_count.min(list.list.len() as f64);
    }
    // The remaining frequent values are a larger fraction of the remaining rows.
    if matches!(predicate, Expr::BinaryExpr(BinaryExpr { op: Operator::Or, .. }))
        || matches!(predicate, Expr::InList(list) if !list.negated)
    {
        let mut hashes = HashSet::new();
        let _ = predicate.apply(|part| {
            hashes
                .extend(part.as_literal().and_then(read_constant).map(|value| hash_value(&value)));
            Ok(TreeNodeRecursion::Continue)
        });
        let rescale = |&(hash, share): &(u64, f64)| {
            (hash, if hashes.contains(&hash) { (share / selectivity).min(1.0) } else { share })
        };
        column.heavy_hitters = column
            .heavy_hitters
            .iter()
            .map(rescale)
            .sorted_by(|left, right| right.1.total_cmp(&left.1))
            .collect();
    }
    if let Some((_, operator, constant)) = comparison {
        column.range = narrow_range(&column, operator, constant);
        if operator == Operator::Eq {
            column.distinct_count = 1.0;
            let hash = read_constant(constant).map(|value| (hash_value(&value), 1.0));
            column.heavy_hitters = hash.into_iter().collect();
        }
    }
    column.distinct_count = column.distinct_count.max(1.0);
    Some((index, column))
}

fn narrow_range(
    column: &ColumnEstimate,
    operator: Operator,
    constant: &ScalarValue,
) -> Option<(f64, f64)> {
    let (lowest, highest) = column.range?;
    let number = convert_to_number(&read_constant(constant)?, &constant.data_type())?;
    let bound = number.max(lowest).min(highest);
    Some(match operator {
        Operator::Lt | Operator::LtEq => (lowest, bound),
        Operator::Gt | Operator::GtEq => (bound, highest),
        Operator::Eq => (bound, bound),
        _ => (lowest, highest),
    })
}

fn read_constant(constant: &ScalarValue) -> Option<Value> {
    read_value(&constant.to_array().ok()?, 0).ok()
}

/// Returns a finite number as itself, and a date or a timestamp as seconds since 1970.
pub(super) fn convert_to_number(value: &Value, data_type: &DataType) -> Option<f64> {
    let number = match (value, data_type) {
        (Value::Integer(days), DataType::Date32) => *days as f64 * 86_400.0,
        (Value::Integer(count), DataType::Timestamp(TimeUnit::Microsecond, _)) => {
            *count as f64 / 1e6
        }
        (Value::Integer(integer), _) => *integer as f64,
        (Value::Float(bits), _) => f64::from_bits(*bits),
        (Value::Decimal(digits), DataType::Decimal128(_, scale)) => {
            *digits as f64 / 10_f64.powi(i32::from(*scale))
        }
        _ => return None,
    };
    number.is_finite().then_some(number)
}
