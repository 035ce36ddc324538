//! Finds the values that an Arrow type can hold and its SQL type cannot.

use arrow::array::{Array, AsArray};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, IntervalMonthDayNanoType, Time64MicrosecondType,
    TimestampMicrosecondType,
};
use chrono::NaiveDate;

use crate::infinity::{is_infinite_date, is_infinite_timestamp};
use crate::text::datetime::MICROSECONDS_PER_DAY;

/// Returns the index of the first value of `array`, which has the Arrow type of a column, that is
/// outside the calendar or the day, has a fraction of a microsecond, or is a text with a NUL.
pub fn find_invalid_value(array: &dyn Array) -> Option<usize> {
    let [min_day, max_day] = [NaiveDate::MIN, NaiveDate::MAX].map(|date| date.to_epoch_days());
    match array.data_type() {
        DataType::Utf8 if array.as_string::<i32>().value_data().contains(&0) => array
            .as_string::<i32>()
            .iter()
            .position(|text| text.is_some_and(|text| text.contains('\0'))),
        DataType::Date32 => find_first_invalid::<Date32Type>(array, |day| {
            (min_day..=max_day).contains(&day) || is_infinite_date(day)
        }),
        // An offset can move an instant beyond the first or the last day.
        DataType::Timestamp(..) => find_first_invalid::<TimestampMicrosecondType>(array, |time| {
            let day = time.div_euclid(MICROSECONDS_PER_DAY) as i32;
            (min_day - 1..=max_day + 1).contains(&day) || is_infinite_timestamp(time)
        }),
        DataType::Time64(_) => find_first_invalid::<Time64MicrosecondType>(array, |time| {
            (0..=MICROSECONDS_PER_DAY).contains(&time)
        }),
        DataType::Interval(_) => {
            find_first_invalid::<IntervalMonthDayNanoType>(array, |interval| {
                interval.nanoseconds % 1000 == 0
            })
        }
        _ => None,
    }
}

fn find_first_invalid<T: ArrowPrimitiveType>(
    array: &dyn Array,
    is_valid: impl Fn(T::Native) -> bool,
) -> Option<usize> {
    array.as_primitive::<T>().iter().position(|value| !value.is_none_or(&is_valid))
}
