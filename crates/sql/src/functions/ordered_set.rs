//! The selection of one value from the list of a group's values.
//!
//! A call can have a further list as its last argument, with the number of occurrences of each value.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, ListArray, UInt32Array};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{SortOptions, partition, sort_to_indices, take};
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use datafusion::common::DFSchema;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, ExprSchemable, Operator};
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::internal::InternalFunction;
use super::ordering::{compute_order_keys, normalize_nan};
use super::temporal;
use crate::TimeZone;
use crate::cast::cast_elements;

/// A call of `mode`, `percentile_cont` or `percentile_disc` on the result of an `array_agg`.
pub struct OrderedSetCall<'a> {
    /// The list of a group's values.
    pub values: &'a Expr,
    /// The literal `true` if the values are sorted in ascending order, else `false`.
    pub is_ascending: &'a Expr,
    /// The fraction or the list of fractions. `None` for `mode`.
    pub fractions: Option<&'a Expr>,
    call: &'a ScalarFunction,
}

impl<'a> OrderedSetCall<'a> {
    /// Returns the call that `expression` is, unless it already has counts.
    pub fn parse(expression: &'a Expr) -> Option<Self> {
        let Expr::ScalarFunction(call) = expression else { return None };
        if let Some([values, is_ascending]) = InternalFunction::Mode.match_call(expression) {
            return Some(Self { values, is_ascending, fractions: None, call });
        }
        let arguments = (InternalFunction::DiscretePercentile.match_call(expression))
            .or_else(|| InternalFunction::ContinuousPercentile.match_call(expression))?;
        let [values, is_ascending, fractions] = arguments else { return None };
        Some(Self { values, is_ascending, fractions: Some(fractions), call })
    }

    /// Returns the call in which the list `counts` holds the number of occurrences of each value.
    pub fn with_counts(&self, counts: Expr) -> Expr {
        let mut call = self.call.clone();
        call.args.insert(call.args.len() - 1, counts);
        Expr::ScalarFunction(call)
    }
}

/// Returns the number that `expression` converts to DOUBLE PRECISION, or else `expression`.
pub fn remove_float_cast<'a>(expression: &'a Expr, schema: &DFSchema) -> &'a Expr {
    let operand = match (expression, InternalFunction::Cast.match_call(expression)) {
        (Expr::Cast(cast), _) => &cast.expr,
        (_, Some([operand, ..])) => operand,
        _ => expression,
    };
    let is_float_cast = matches!(expression.get_type(schema), Ok(DataType::Float64))
        && operand.get_type(schema).is_ok_and(|source| source.is_numeric());
    if is_float_cast { operand } else { expression }
}

pub(super) fn take_only_elements(lists: &ListArray) -> SqlResult<ArrayRef> {
    let find_index = |row| match lists.is_valid(row).then(|| lists.value_length(row)) {
        None | Some(0) => Ok(None),
        Some(1) => Ok(Some(lists.value_offsets()[row] as u32)),
        _ => Err(SqlError::new(
            SqlState::CARDINALITY_VIOLATION,
            "more than one row returned by a subquery used as an expression",
        )),
    };
    Ok(take(
        lists.values(),
        &(0..lists.len()).map(find_index).collect::<SqlResult<UInt32Array>>()?,
        None,
    )?)
}

/// Returns the first of the most frequent values of each list.
pub(super) fn compute_modes(arguments: &[ArrayRef]) -> SqlResult<ArrayRef> {
    let values = arguments[0].as_list::<i32>().values();
    let find_mode = |row| {
        let indices = sort_list(arguments, row)?;
        let runs = partition(&[compute_order_keys(&take(values, &indices, None)?)?])?.ranges();
        let count_run = |run: &Range<usize>| {
            indices.values()[run.clone()]
                .iter()
                .map(|&index| get_count(arguments, 2, row, index))
                .sum::<i64>()
        };
        Ok(runs
            .iter()
            .min_by_key(|run| std::cmp::Reverse(count_run(run)))
            .map(|run| indices.value(run.start)))
    };
    let indices = (0..arguments[0].len()).map(find_mode).collect::<SqlResult<UInt32Array>>()?;
    Ok(take(values, &indices, None)?)
}

/// Returns the percentile of each list, or a list of them for a list of fractions.
pub(super) fn compute_percentiles(
    arguments: &[ArrayRef],
    is_continuous: bool,
    result_type: &DataType,
) -> SqlResult<ArrayRef> {
    let fraction_lists = arguments[2].as_list_opt::<i32>();
    let (mut neighbors, mut weights, mut lengths) = (Vec::new(), Vec::new(), Vec::new());
    let mut end_ranks = Vec::new();
    for row in 0..arguments[0].len() {
        let indices = sort_list(arguments, row)?;
        // For each sorted value, the number of occurrences of it and of all earlier ones.
        let mut total_count = 0;
        end_ranks.clear();
        end_ranks.extend(indices.values().iter().map(|&index| {
            total_count += get_count(arguments, 3, row, index);
            total_count
        }));
        let find_index =
            |rank: f64| indices.value(end_ranks.partition_point(|&end| end <= rank as i64));
        let fractions =
            fraction_lists.map_or_else(|| arguments[2].slice(row, 1), |lists| lists.value(row));
        lengths.push((fractions.len(), !indices.is_empty() && arguments[2].is_valid(row)));
        for fraction in fractions.as_primitive::<Float64Type>() {
            let fraction = fraction.map(check_fraction).transpose()?.filter(|_| total_count > 0);
            let rank = fraction.map(|fraction| match is_continuous {
                true => fraction * (total_count - 1) as f64,
                false => (fraction * total_count as f64).ceil().max(1.0) - 1.0,
            });
            neighbors.push(rank.map(|rank| [rank.floor(), rank.ceil()].map(find_index)));
            weights.push(rank.map(f64::fract));
        }
    }
    let [low, high] = [0, 1].map(|side| {
        let indices: UInt32Array =
            neighbors.iter().map(|pair| pair.map(|pair| pair[side])).collect();
        take(arguments[0].as_list::<i32>().values(), &indices, None)
    });
    let percentiles =
        if is_continuous { interpolate_values(low?, high?, weights.into())? } else { low? };
    let (DataType::List(field), Some(_)) = (result_type, fraction_lists) else {
        return Ok(percentiles);
    };
    let offsets = OffsetBuffer::from_lengths(lengths.iter().map(|entry| entry.0));
    let nulls = lengths.iter().map(|entry| entry.1).collect();
    let percentiles = cast_elements(&percentiles, field.data_type(), TimeZone::UTC)?;
    Ok(Arc::new(ListArray::try_new(field.clone(), offsets, percentiles, Some(nulls))?))
}

/// Returns the occurrences of a value of the list at `row`, given its `index` among the values of all
/// lists. The counts are the argument at `position`, if there is one.
fn get_count(arguments: &[ArrayRef], position: usize, row: usize, index: u32) -> i64 {
    let Some(counts) = arguments.get(position).map(AsArray::as_list::<i32>) else { return 1 };
    let offset = index as i32 - arguments[0].as_list::<i32>().value_offsets()[row];
    counts
        .values()
        .as_primitive::<Int64Type>()
        .value((counts.value_offsets()[row] + offset) as usize)
}

/// Returns `low + (high - low) * weights`, for floating-point numbers or intervals.
fn interpolate_values(low: ArrayRef, high: ArrayRef, weights: Float64Array) -> SqlResult<ArrayRef> {
    let Some(floats) = low.as_primitive_opt::<Float64Type>() else {
        let compute = |left: &ArrayRef, operator, right: &ArrayRef| {
            temporal::compute_result(left, operator, right, low.data_type())
        };
        let (distances, weights) =
            (compute(&high, Operator::Minus, &low)?, Arc::new(weights) as ArrayRef);
        return compute(&low, Operator::Plus, &compute(&distances, Operator::Multiply, &weights)?);
    };
    let interpolate = |(low, high, weight): (Option<f64>, Option<f64>, Option<f64>)| {
        if weight? == 0.0 { low } else { Some(normalize_nan(low? + weight? * (high? - low?))) }
    };
    let rows = itertools::izip!(floats, high.as_primitive::<Float64Type>(), &weights);
    Ok(Arc::new(rows.map(interpolate).collect::<Float64Array>()))
}

/// Returns the sorted indices, into the values of all lists, of the values other than NULL at `row`.
fn sort_list(arguments: &[ArrayRef], row: usize) -> SqlResult<UInt32Array> {
    let lists = arguments[0].as_list::<i32>();
    let list = lists.value(row);
    let value_count = if lists.is_valid(row) { list.len() - list.null_count() } else { 0 };
    let options =
        SortOptions { descending: !arguments[1].as_boolean().value(row), nulls_first: false };
    let order = sort_to_indices(&compute_order_keys(&list)?, Some(options), Some(value_count))?;
    Ok(order.unary(|index| index + lists.value_offsets()[row] as u32))
}

fn check_fraction(fraction: f64) -> SqlResult<f64> {
    if !(0.0..=1.0).contains(&fraction) {
        let message = format!("percentile value {fraction} is not between 0 and 1");
        return Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message));
    }
    Ok(fraction)
}
