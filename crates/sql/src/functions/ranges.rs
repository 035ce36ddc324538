//! Functions that divide an ordered domain into ranges, so that a plan can sort each range on another
//! node, or skip it. A larger value is never in an earlier range, and equal values share one.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, BinaryViewArray, Int32Array};
use arrow::compute::{SortColumn, SortOptions, cast};
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int32Type, Int64Type};
use arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use datafusion::functions_aggregate::expr_fn::array_agg;
use datafusion::logical_expr::{Expr, SortExpr, lit};
use itertools::Itertools;
use rumordb_types::SqlResult;

use super::internal::InternalFunction;
use super::ordering::normalize_nan;

/// The leading 32 bytes of a sort key, in a form that compares as the key does. A NUMERIC and a BIGINT
/// take 26 bytes. Keys that differ only in later bytes have equal prefixes.
type KeyPrefix = [u64; 4];

/// Returns the aggregate call that collects the `keys` of a sample, for [`build_range_bounds`].
pub fn build_key_sample(keys: &[SortExpr]) -> Result<Expr> {
    InternalFunction::KeyPrefix
        .build_call(list_key_arguments(keys), &DataType::Binary)
        .map(array_agg)
}

/// Returns one value that holds the bounds of `range_count` ranges with equal parts of `sample`. Its
/// type is a view, so a join repeats it for each row without a copy.
pub fn build_range_bounds(sample: Expr, range_count: usize) -> Result<Expr> {
    InternalFunction::RangeBounds
        .build_call(vec![sample, lit(range_count as i64)], &DataType::BinaryView)
}

/// Returns the index of the range of `keys`. `bounds` must have the same value in all rows.
pub fn build_range_index(bounds: Expr, keys: &[SortExpr]) -> Result<Expr> {
    InternalFunction::RangeIndex
        .build_call([vec![bounds], list_key_arguments(keys)].concat(), &DataType::Int32)
}

/// Returns the bucket of the number `value` on a logarithmic scale that has `2 ^ precision` buckets
/// between each power of two and the next.
pub fn build_logarithmic_bucket(value: Expr, precision: u8) -> Result<Expr> {
    InternalFunction::LogarithmicBucket
        .build_call(vec![value, lit(i32::from(precision))], &DataType::Int32)
}

fn list_key_arguments(keys: &[SortExpr]) -> Vec<Expr> {
    keys.iter().flat_map(|key| [key.expr.clone(), lit(key.asc), lit(key.nulls_first)]).collect()
}

/// Returns the prefix of the sort key of each row of `columns`.
fn encode_key_prefixes(columns: &[SortColumn]) -> SqlResult<Vec<KeyPrefix>> {
    let describe_column = |column: &SortColumn| {
        let field = SortField::new_with_options(
            column.values.data_type().clone(),
            column.options.unwrap_or_default(),
        );
        (field, column.values.clone())
    };
    let (fields, arrays): (Vec<_>, Vec<_>) = columns.iter().map(describe_column).unzip();
    let rows = RowConverter::new(fields)?.convert_columns(&arrays)?;
    Ok(rows.iter().map(|row| read_prefix(row.data())).collect())
}

fn read_prefix(key: &[u8]) -> KeyPrefix {
    let (mut bytes, length) = ([0; size_of::<KeyPrefix>()], key.len().min(size_of::<KeyPrefix>()));
    bytes[..length].copy_from_slice(&key[..length]);
    std::array::from_fn(|index| u64::from_be_bytes(bytes.as_chunks().0[index]))
}

/// `arguments` are the values of those that [`list_key_arguments`] returns.
fn encode_arguments(arguments: &[ArrayRef]) -> SqlResult<Vec<KeyPrefix>> {
    let is_set = |flags: &ArrayRef| flags.as_boolean().iter().next() == Some(Some(true));
    let columns = arguments.iter().tuples().map(|(values, is_ascending, has_nulls_first)| {
        let options = Some(SortOptions::new(!is_set(is_ascending), is_set(has_nulls_first)));
        SortColumn { values: values.clone(), options }
    });
    encode_key_prefixes(&columns.collect_vec())
}

pub(super) fn compute_key_prefixes(arguments: &[ArrayRef]) -> SqlResult<ArrayRef> {
    let prefixes = encode_arguments(arguments)?.into_iter();
    Ok(Arc::new(BinaryArray::from_iter_values(
        prefixes.map(|prefix| prefix.map(u64::to_be_bytes).concat()),
    )))
}

pub(super) fn compute_range_bounds(arguments: &[ArrayRef]) -> ArrayRef {
    let select_bounds = |(sample, range_count): (Option<ArrayRef>, &i64)| {
        let keys = sample.iter().flat_map(|keys| keys.as_binary::<i32>().iter().flatten());
        let keys = keys.sorted_unstable();
        let step = keys.len().div_ceil((*range_count).max(1) as usize).max(1);
        keys.step_by(step).dedup().collect_vec().concat()
    };
    let range_counts = arguments[1].as_primitive::<Int64Type>().values();
    let bounds = arguments[0].as_list::<i32>().iter().zip(range_counts).map(select_bounds);
    Arc::new(BinaryViewArray::from_iter_values(bounds))
}

pub(super) fn compute_range_indices(arguments: &[ArrayRef]) -> SqlResult<ArrayRef> {
    let bytes = arguments[0].as_binary_view().iter().next().flatten().unwrap_or_default();
    let bounds = bytes.chunks(size_of::<KeyPrefix>()).map(read_prefix).collect_vec();
    let find_index = |key| bounds.partition_point(|bound| *bound <= key) as i32;
    Ok(Arc::new(Int32Array::from_iter_values(
        encode_arguments(&arguments[1..])?.into_iter().map(find_index),
    )))
}

pub(super) fn compute_logarithmic_buckets(arguments: &[ArrayRef]) -> SqlResult<ArrayRef> {
    let precision =
        arguments[1].as_primitive::<Int32Type>().values().first().map_or(0, |bits| *bits);
    // The bucket is the sign, the exponent and the leading `precision` bits of the mantissa.
    let shift = f64::MANTISSA_DIGITS as i32 - 1 - precision.clamp(0, 19);
    let find_bucket = |value: f64| {
        let magnitude = (value.abs().to_bits() >> shift) as i32;
        if value < 0.0 { -magnitude } else { magnitude }
    };
    let buckets: Int32Array = match arguments[0].as_primitive_opt::<Decimal128Type>() {
        Some(decimals) => decimals.unary(|digits| {
            find_bucket(digits.clamp(i64::MIN.into(), i64::MAX.into()) as i64 as f64)
        }),
        None => (cast(&arguments[0], &DataType::Float64)?.as_primitive::<Float64Type>())
            .unary(|value| find_bucket(normalize_nan(value))),
    };
    Ok(Arc::new(buckets))
}
