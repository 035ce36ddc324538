//! Keys whose order in Arrow is that of their values in PostgreSQL.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Decimal128Array, Decimal256Array, IntervalMonthDayNanoArray,
    ListArray, StringArray,
};
use arrow::compute::kernels::cmp;
use arrow::compute::kernels::zip::zip;
use arrow::compute::{SortOptions, is_null, nullif, or_kleene};
use arrow::datatypes::{
    DataType, Decimal256Type, Field, Float32Type, Float64Type, IntervalMonthDayNano,
    IntervalMonthDayNanoType, i256,
};
use arrow::row::{RowConverter, SortField};
use datafusion::common::float_semantics::normalize_floats;
use rumordb_types::SqlResult;

use crate::text::datetime::MICROSECONDS_PER_DAY;

pub(crate) const INTERVAL_LENGTH: DataType = DataType::Decimal128(38, 0);
pub(crate) const PACKED_INTERVAL: DataType = DataType::Decimal256(76, 0);

/// Returns the lengths of intervals, floating-point numbers with one zero and one NaN, bytes in the
/// order of arrays, or else `array`.
pub(super) fn compute_order_keys(array: &ArrayRef) -> SqlResult<ArrayRef> {
    Ok(match array.data_type() {
        DataType::Interval(_) => {
            let lengths: Decimal128Array =
                array.as_primitive::<IntervalMonthDayNanoType>().unary(compute_length);
            Arc::new(lengths.with_data_type(INTERVAL_LENGTH))
        }
        DataType::List(_) => {
            let (_, offsets, elements, nulls) = array.as_list::<i32>().clone().into_parts();
            let keys = compute_order_keys(&elements)?;
            let field = Field::new_list_field(keys.data_type().clone(), true).into();
            let lists: ArrayRef = Arc::new(ListArray::try_new(field, offsets, keys, nulls)?);
            let field = SortField::new_with_options(
                lists.data_type().clone(),
                SortOptions::new(false, false),
            );
            let rows = RowConverter::new(vec![field])?.convert_columns(&[lists])?;
            nullif(&rows.try_into_binary()?, &is_null(array)?)?
        }
        _ => normalize_floats(&normalize_nans(array)),
    })
}

/// Computes [`super::internal::InternalFunction::FirstExtreme`].
pub(super) fn select_first_extremes(arguments: &[ArrayRef]) -> SqlResult<ArrayRef> {
    let is_greatest = arguments[0].as_boolean().has_true();
    let compute_keys = |values: &ArrayRef| match values.as_string_opt::<i32>() {
        Some(texts) => {
            let keys = texts.iter().map(|text| text.map(|text| text.trim_end_matches(' ')));
            Ok(Arc::new(keys.collect::<StringArray>()) as ArrayRef)
        }
        None => compute_order_keys(values),
    };
    arguments[2..].iter().try_fold(arguments[1].clone(), |selected, values| {
        let compare_keys = if is_greatest { cmp::gt } else { cmp::lt };
        let is_better = compare_keys(&compute_keys(values)?, &compute_keys(&selected)?)?;
        Ok(zip(&or_kleene(&is_better, &is_null(&selected)?)?, values, &selected)?)
    })
}

/// Returns `array` with one bit pattern for all NaNs.
pub(crate) fn normalize_nans(array: &ArrayRef) -> ArrayRef {
    match array.data_type() {
        DataType::Float32 => {
            let floats = array.as_primitive::<Float32Type>();
            Arc::new(
                floats
                    .unary::<_, Float32Type>(|value| if value.is_nan() { f32::NAN } else { value }),
            )
        }
        DataType::Float64 => {
            Arc::new(array.as_primitive::<Float64Type>().unary::<_, Float64Type>(normalize_nan))
        }
        _ => array.clone(),
    }
}

/// Clears the sign of a NaN, with which Arrow would order it below all numbers.
pub(super) fn normalize_nan(value: f64) -> f64 {
    if value.is_nan() { f64::NAN } else { value }
}

/// Returns each interval as its length in the upper half, and its months and days in the lower.
pub(super) fn pack_intervals(array: &ArrayRef) -> ArrayRef {
    let packed: Decimal256Array =
        array.as_primitive::<IntervalMonthDayNanoType>().unary(|interval| {
            let fields =
                u128::from(interval.months as u32) << 32 | u128::from(interval.days as u32);
            i256::from_parts(fields, compute_length(interval))
        });
    Arc::new(packed.with_data_type(PACKED_INTERVAL))
}

pub(super) fn unpack_intervals(array: &ArrayRef) -> ArrayRef {
    let intervals: IntervalMonthDayNanoArray =
        array.as_primitive::<Decimal256Type>().unary(|packed| {
            let (fields, length) = packed.to_parts();
            let (months, days) = ((fields >> 32) as i32, fields as i32);
            // The slot of a NULL can hold any value.
            let microseconds =
                length.wrapping_sub(compute_length(IntervalMonthDayNano::new(months, days, 0)));
            IntervalMonthDayNano::new(months, days, (microseconds as i64).wrapping_mul(1000))
        });
    Arc::new(intervals)
}

/// Returns the microseconds of `interval`, with 30 days to a month.
pub(super) fn compute_length(interval: IntervalMonthDayNano) -> i128 {
    let day_count = i128::from(interval.months) * 30 + i128::from(interval.days);
    day_count * i128::from(MICROSECONDS_PER_DAY) + i128::from(interval.nanoseconds / 1000)
}
