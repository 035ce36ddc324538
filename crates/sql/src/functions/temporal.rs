//! Arithmetic on dates, times, timestamps and intervals.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, Date32Array, Int32Array, IntervalMonthDayNanoArray, Time64MicrosecondArray,
    TimestampMicrosecondArray,
};
use arrow::compute::kernels::numeric;
use arrow::compute::try_binary;
use arrow::datatypes::{
    DataType, Date32Type, Float64Type, Int32Type, Int64Type, IntervalMonthDayNano,
    IntervalMonthDayNanoType, Time64MicrosecondType,
};
use arrow::error::ArrowError;
use chrono::NaiveDate;
use datafusion::logical_expr::Operator;
use rumordb_types::ColumnType::{self, *};
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::decimal::build_overflow_error;
use super::local_time::add_interval;
use super::temporal_cast::read_timestamps;
use crate::TimeZone;
use crate::cast::cast_array;
use crate::infinity::{is_infinite_date, is_infinite_timestamp};
use crate::sql_type::find_column_type;
use crate::text::datetime::MICROSECONDS_PER_DAY;

const DAYS_PER_MONTH: f64 = 30.0;

pub(super) fn find_result_type(
    left: &DataType,
    operator: Operator,
    right: &DataType,
) -> Option<DataType> {
    let (left, right) =
        if has_swapped_operands(left, operator, right) { (right, left) } else { (left, right) };
    let is_additive = matches!(operator, Operator::Plus | Operator::Minus);
    let result_type = match (find_column_type(left), operator, find_column_type(right)) {
        (Date, _, SmallInt | Integer | BigInt) if is_additive => Date,
        (Date, _, Interval | Time) if is_additive => Timestamp,
        (own @ (Time | Timestamp | TimestampTz | Interval), _, Interval) if is_additive => own,
        (own @ (Timestamp | TimestampTz), _, Time) if is_additive => own,
        (Date, Operator::Minus, Date) => Integer,
        (Date | Timestamp | TimestampTz, Operator::Minus, Date | Timestamp | TimestampTz) => {
            Interval
        }
        (Time, Operator::Minus, Time) => Interval,
        (Interval, Operator::Multiply | Operator::Divide, _) if right.is_numeric() => Interval,
        _ => return None,
    };
    Some(result_type.to_arrow())
}

pub(super) fn compute_result(
    left: &ArrayRef,
    operator: Operator,
    right: &ArrayRef,
    result_type: &DataType,
) -> SqlResult<ArrayRef> {
    let is_swapped = has_swapped_operands(left.data_type(), operator, right.data_type());
    let (left, right) = if is_swapped { (right, left) } else { (left, right) };
    let add_or_subtract = if operator == Operator::Plus { numeric::add } else { numeric::sub };
    let convert = |array, column_type: ColumnType| cast_array(array, &column_type.to_arrow());
    let result = match (find_column_type(left.data_type()), find_column_type(right.data_type())) {
        (Date, SmallInt | Integer | BigInt) => {
            shift_dates(left, operator, &convert(right, Integer)?)
        }
        (Date, Date) => subtract_dates(left, right),
        (Date | Timestamp | TimestampTz, Time) => {
            add_intervals(&read_timestamps(left)?, operator, &convert_times(right))
        }
        (Date | Timestamp | TimestampTz, Interval) => {
            add_intervals(&read_timestamps(left)?, operator, right.as_primitive())
        }
        (Time, Time) => numeric::sub(&convert_times(left), &convert_times(right)),
        (Time, Interval) => shift_times(left, operator, right),
        (_, Interval) => add_or_subtract(left, right),
        (Interval, _) => scale_intervals(left, operator, &convert(right, DoublePrecision)?),
        _ => subtract_instants(&read_microseconds(left)?, &read_microseconds(right)?),
    };
    let result = result.map_err(|error| match error {
        ArrowError::DivideByZero => error.into(),
        _ => SqlError::new(
            SqlState::DATETIME_FIELD_OVERFLOW,
            format!("{} out of range", find_column_type(result_type)),
        ),
    })?;
    cast_array(&result, result_type)
}

/// Returns the interval from midnight to each of `times`.
fn convert_times(times: &ArrayRef) -> IntervalMonthDayNanoArray {
    times
        .as_primitive::<Time64MicrosecondType>()
        .unary(|time| IntervalMonthDayNano::new(0, 0, time * 1000))
}

fn shift_dates(
    dates: &ArrayRef,
    operator: Operator,
    day_counts: &ArrayRef,
) -> Result<ArrayRef, ArrowError> {
    let shift_date = |date: i32, day_count| {
        if is_infinite_date(date) {
            return Ok(date);
        }
        let shifted = if operator == Operator::Plus {
            date.checked_add(day_count)
        } else {
            date.checked_sub(day_count)
        };
        shifted
            .filter(|&date| NaiveDate::from_epoch_days(date).is_some())
            .ok_or_else(build_overflow_error)
    };
    let shifted: Date32Array = try_binary(
        dates.as_primitive::<Date32Type>(),
        day_counts.as_primitive::<Int32Type>(),
        shift_date,
    )?;
    Ok(Arc::new(shifted))
}

fn subtract_dates(left: &ArrayRef, right: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let [left, right] = [left, right].map(|dates| dates.as_primitive::<Date32Type>());
    let day_counts: Int32Array = try_binary(left, right, |left, right| {
        let is_finite = !is_infinite_date(left) && !is_infinite_date(right);
        left.checked_sub(right).filter(|_| is_finite).ok_or_else(build_overflow_error)
    })?;
    Ok(Arc::new(day_counts))
}

/// Adds or subtracts `intervals` in UTC.
fn add_intervals(
    timestamps: &TimestampMicrosecondArray,
    operator: Operator,
    intervals: &IntervalMonthDayNanoArray,
) -> Result<ArrayRef, ArrowError> {
    let results: TimestampMicrosecondArray =
        try_binary(timestamps, intervals, |time, interval| {
            let interval =
                if operator == Operator::Plus { Some(interval) } else { interval.checked_neg() };
            let result =
                interval.and_then(|interval| add_interval(time, interval, TimeZone::UTC).ok());
            result.ok_or_else(build_overflow_error)
        })?;
    Ok(Arc::new(results))
}

/// Returns whether the operator commutes and its right operand should be taken first.
fn has_swapped_operands(left: &DataType, operator: Operator, right: &DataType) -> bool {
    let get_rank = |data_type| match find_column_type(data_type) {
        Date | Timestamp | TimestampTz => 3,
        Time => 2,
        Interval => 1,
        _ => 0,
    };
    matches!(operator, Operator::Plus | Operator::Multiply) && get_rank(left) < get_rank(right)
}

fn read_microseconds(array: &ArrayRef) -> SqlResult<ArrayRef> {
    let instant_type = if find_column_type(array.data_type()) == Time { Time } else { Timestamp };
    cast_array(&cast_array(array, &instant_type.to_arrow())?, &DataType::Int64)
}

fn subtract_instants(left: &ArrayRef, right: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let [left, right] = [left, right].map(|times| times.as_primitive::<Int64Type>());
    let intervals: IntervalMonthDayNanoArray = try_binary(left, right, |left, right| {
        let is_finite = !is_infinite_timestamp(left) && !is_infinite_timestamp(right);
        let microseconds =
            left.checked_sub(right).filter(|_| is_finite).ok_or_else(build_overflow_error)?;
        let days = (microseconds / MICROSECONDS_PER_DAY) as i32;
        Ok(IntervalMonthDayNano::new(0, days, microseconds % MICROSECONDS_PER_DAY * 1000))
    })?;
    Ok(Arc::new(intervals))
}

fn shift_times(
    times: &ArrayRef,
    operator: Operator,
    intervals: &ArrayRef,
) -> Result<ArrayRef, ArrowError> {
    let sign = if operator == Operator::Plus { 1 } else { -1 };
    let shifted: Time64MicrosecondArray = try_binary(
        times.as_primitive::<Time64MicrosecondType>(),
        intervals.as_primitive::<IntervalMonthDayNanoType>(),
        |time, interval| {
            Ok((time + interval.nanoseconds / 1000 * sign).rem_euclid(MICROSECONDS_PER_DAY))
        },
    )?;
    Ok(Arc::new(shifted))
}

/// Multiplies or divides each field, and carries fractions of months and days downwards.
fn scale_intervals(
    intervals: &ArrayRef,
    operator: Operator,
    factors: &ArrayRef,
) -> Result<ArrayRef, ArrowError> {
    let scale_interval = |interval: IntervalMonthDayNano, factor: f64| {
        if operator == Operator::Divide && factor == 0.0 {
            return Err(ArrowError::DivideByZero);
        }
        let scale = |amount: f64| {
            if operator == Operator::Divide { amount / factor } else { amount * factor }
        };
        let (months, days) = (scale(interval.months.into()), scale(interval.days.into()));
        let carried_days = (months.fract() * DAYS_PER_MONTH * 1e6).round() / 1e6;
        let day_fraction = days.fract() + carried_days.fract();
        let days = days.trunc() + carried_days.trunc() + day_fraction.trunc();
        let microseconds = scale((interval.nanoseconds / 1000) as f64)
            + day_fraction.fract() * MICROSECONDS_PER_DAY as f64;
        let fits_integer = |amount: f64| amount.abs() <= i32::MAX.into();
        let nanoseconds = (microseconds.round_ties_even() as i64).checked_mul(1000);
        let nanoseconds = nanoseconds.filter(|_| fits_integer(months) && fits_integer(days));
        Ok(IntervalMonthDayNano::new(
            months as i32,
            days as i32,
            nanoseconds.ok_or_else(build_overflow_error)?,
        ))
    };
    let intervals = intervals.as_primitive::<IntervalMonthDayNanoType>();
    let scaled: IntervalMonthDayNanoArray =
        try_binary(intervals, factors.as_primitive::<Float64Type>(), scale_interval)?;
    Ok(Arc::new(scaled))
}
