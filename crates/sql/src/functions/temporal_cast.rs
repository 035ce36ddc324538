//! Casts among DATE, TIMESTAMP and TIMESTAMPTZ, and from those to TIME, in UTC. Arrow's casts fail
//! on `infinity`.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, TimestampMicrosecondArray};
use arrow::datatypes::{
    DataType, Date32Type, Time64MicrosecondType, TimeUnit, TimestampMicrosecondType,
};
use datafusion::common::ScalarValue;
use rumordb_types::SqlResult;

use super::calendar::build_range_error;
use crate::infinity::{INFINITE_DATE, INFINITE_TIMESTAMP, is_infinite_date, is_infinite_timestamp};
use crate::text::datetime::MICROSECONDS_PER_DAY;

/// Returns whether [`cast_temporal_array`] converts `source` to `target`.
pub(crate) fn is_temporal_cast(source: &DataType, target: &DataType) -> bool {
    let has_date = |data_type: &DataType| {
        matches!(data_type, DataType::Date32 | DataType::Timestamp(TimeUnit::Microsecond, _))
    };
    has_date(source) && (has_date(target) || *target == DataType::Time64(TimeUnit::Microsecond))
}

pub(crate) fn cast_temporal_array(array: &ArrayRef, target: &DataType) -> SqlResult<ArrayRef> {
    let timestamps = read_timestamps(array)?;
    Ok(match target {
        DataType::Date32 => {
            Arc::new(timestamps.unary::<_, Date32Type>(|time| match is_infinite_timestamp(time) {
                true => time.signum() as i32 * INFINITE_DATE,
                false => time.div_euclid(MICROSECONDS_PER_DAY) as i32,
            }))
        }
        DataType::Time64(_) => Arc::new(timestamps.unary_opt::<_, Time64MicrosecondType>(|time| {
            (!is_infinite_timestamp(time)).then_some(time.rem_euclid(MICROSECONDS_PER_DAY))
        })),
        _ => Arc::new(timestamps.with_data_type(target.clone())),
    })
}

/// Returns the timestamps of `array`, or the midnights of its dates.
pub(super) fn read_timestamps(array: &dyn Array) -> SqlResult<TimestampMicrosecondArray> {
    let Some(dates) = array.as_primitive_opt::<Date32Type>() else {
        return Ok(array.as_primitive::<TimestampMicrosecondType>().clone());
    };
    dates.try_unary(|days| match is_infinite_date(days) {
        true => Ok(i64::from(days.signum()) * INFINITE_TIMESTAMP),
        false => i64::from(days).checked_mul(MICROSECONDS_PER_DAY).ok_or_else(build_range_error),
    })
}

/// Returns the half-open range of the values of type `source` whose cast is `result`. With it, the
/// optimizer compares a column as it is stored, so that a scan can skip segments.
pub(super) fn find_cast_preimage(
    source: &DataType,
    result: &ScalarValue,
) -> Option<[ScalarValue; 2]> {
    let (start, length) = match *result {
        ScalarValue::Date32(days) => {
            (i64::from(days?).checked_mul(MICROSECONDS_PER_DAY)?, MICROSECONDS_PER_DAY)
        }
        ScalarValue::TimestampMicrosecond(time, _) => (time?, 1),
        _ => return None,
    };
    build_time_range(source, [start, start.checked_add(length)?])
}

/// Returns, for each of `bounds`, the first value of `data_type` that is not before it.
pub(super) fn build_time_range(data_type: &DataType, bounds: [i64; 2]) -> Option<[ScalarValue; 2]> {
    let [start, end] = bounds.map(|time| match data_type {
        _ if is_infinite_timestamp(time) => None,
        DataType::Date32 => {
            Some(ScalarValue::Date32(Some(-(-time).div_euclid(MICROSECONDS_PER_DAY) as i32)))
        }
        DataType::Timestamp(TimeUnit::Microsecond, zone) => {
            Some(ScalarValue::TimestampMicrosecond(Some(time), zone.clone()))
        }
        _ => None,
    });
    Some([start?, end?])
}
