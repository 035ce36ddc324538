//! Functions of dates, times and intervals.

use chrono::{DateTime, Datelike, NaiveDate, NaiveDateTime, Timelike};
use rumordb_types::{SqlError, SqlResult, SqlState, Value};

use super::builtin::{Arguments, declare_builtins};
use crate::infinity::{
    INFINITE_TIMESTAMP, is_infinite_date, is_infinite_timestamp, refuse_infinities,
    replace_infinities,
};
use crate::text::datetime::{MICROSECONDS_PER_DAY, MICROSECONDS_PER_SECOND};

/// The origin of PostgreSQL's timestamps, in microseconds since 1970.
const YEAR_2000: i64 = 10_957 * MICROSECONDS_PER_DAY;

declare_builtins! {
    age(Timestamp, Timestamp) -> Interval = Rows(compute_age);
    date_bin(Interval, Timestamp, Timestamp) -> Timestamp = Rows(find_bin);
    date_bin(Interval, TimestampTz, TimestampTz) -> TimestampTz = Rows(find_bin);
    date_trunc(Text, Timestamp) -> Timestamp = Rows(|row| truncate_instant(row.get_text(0), row.get_integer(1)).map(Value::Integer));
    isfinite(Date) -> Boolean = Rows(|row| Ok(Value::Boolean(!is_infinite_date(row.get_integer(0) as i32))));
    isfinite(Interval) -> Boolean = Rows(|_| Ok(Value::Boolean(true)));
    isfinite(Timestamp) -> Boolean = Rows(|row| Ok(Value::Boolean(!is_infinite_timestamp(row.get_integer(0)))));
    isfinite(TimestampTz) -> Boolean = Rows(|row| Ok(Value::Boolean(!is_infinite_timestamp(row.get_integer(0)))));
    make_date(Integer, Integer, Integer) -> Date = Rows(|row| build_date(row).map(|date| Value::Integer(date.to_epoch_days().into())));
    make_time(Integer, Integer, DoublePrecision) -> Time = Rows(|row| build_time(row, 0).map(Value::Integer));
    make_timestamp(Integer, Integer, Integer, Integer, Integer, DoublePrecision) -> Timestamp =
        Rows(|row| Ok(Value::Integer(convert_to_microseconds(build_date(row)?) + build_time(row, 3)?)));
    now() -> TimestampTz = DataFusion("now");
    range_key(Timestamp) -> Timestamp = Arrays(|arrays| replace_infinities(&arrays[0]));
    range_key(TimestampTz) -> TimestampTz = Arrays(|arrays| replace_infinities(&arrays[0]));
    finite_range_key(Timestamp) -> Timestamp = Arrays(|arrays| refuse_infinities(&arrays[0]));
    finite_range_key(TimestampTz) -> TimestampTz = Arrays(|arrays| refuse_infinities(&arrays[0]));
    round_time(Time, BigInt) -> Time = Rows(|row| round_time(row, 0));
    round_time(Timestamp, BigInt) -> Timestamp = Rows(|row| round_time(row, YEAR_2000));
    round_time(TimestampTz, BigInt) -> TimestampTz = Rows(|row| round_time(row, YEAR_2000));
    to_timestamp(DoublePrecision) -> TimestampTz = Rows(convert_epoch_seconds);
}

pub(super) fn convert_to_datetime(microseconds: i64) -> SqlResult<NaiveDateTime> {
    DateTime::from_timestamp_micros(microseconds)
        .map(|instant| instant.naive_utc())
        .ok_or_else(build_range_error)
}

pub(super) fn convert_to_microseconds(date: NaiveDate) -> i64 {
    i64::from(date.to_epoch_days()) * MICROSECONDS_PER_DAY
}

pub(super) fn build_range_error() -> SqlError {
    SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, "date/time field value out of range")
}

pub(super) fn build_unit_error(unit: &str) -> SqlError {
    SqlError::unsupported(format_args!("the unit \"{unit}\" for this type"))
}

/// Returns the full name of `unit` in lower case and in the singular.
pub(crate) fn normalize_unit(unit: &str) -> String {
    match unit.to_ascii_lowercase().as_str() {
        "us" | "usec" | "usecs" => "microsecond",
        "ms" | "msec" | "msecs" => "millisecond",
        "s" | "sec" | "secs" => "second",
        "m" | "min" | "mins" => "minute",
        "h" | "hr" | "hrs" => "hour",
        "d" => "day",
        "w" => "week",
        "mon" | "mons" => "month",
        "qtr" => "quarter",
        "y" | "yr" | "yrs" => "year",
        "centuries" => "century",
        other => other.trim_end_matches('s'),
    }
    .into()
}

fn build_date(row: &Arguments) -> SqlResult<NaiveDate> {
    let (year, month, day) =
        (row.get_integer(0) as i32, row.get_integer(1) as u32, row.get_integer(2) as u32);
    NaiveDate::from_ymd_opt(year, month, day).filter(|_| year > 0).ok_or_else(build_range_error)
}

fn build_time(row: &Arguments, first_index: usize) -> SqlResult<i64> {
    let (hour, minute, second) = (
        row.get_integer(first_index),
        row.get_integer(first_index + 1),
        row.get_float(first_index + 2),
    );
    let is_valid =
        (0..=24).contains(&hour) && (0..60).contains(&minute) && (0.0..=60.0).contains(&second);
    let time = is_valid.then(|| {
        (hour * 3600 + minute * 60) * MICROSECONDS_PER_SECOND
            + (second * 1e6).round_ties_even() as i64
    });
    time.filter(|&time| time <= MICROSECONDS_PER_DAY).ok_or_else(build_range_error)
}

fn convert_epoch_seconds(row: &Arguments) -> SqlResult<Value> {
    if row.get_float(0).is_infinite() {
        return Ok(Value::Integer(row.get_float(0).signum() as i64 * INFINITE_TIMESTAMP));
    }
    let seconds = Some(row.get_float(0))
        .filter(|seconds| seconds.is_finite())
        .ok_or_else(build_range_error)?;
    let microseconds = (seconds * 1e6).round_ties_even() as i64;
    convert_to_datetime(microseconds).map(|_| Value::Integer(microseconds))
}

pub(crate) fn find_unit_length(unit: &str) -> Option<i64> {
    let lengths = [
        ("microsecond", 1),
        ("millisecond", 1000),
        ("second", 1_000_000),
        ("minute", 60_000_000),
        ("hour", 3_600_000_000),
        ("day", MICROSECONDS_PER_DAY),
    ];
    lengths.iter().find(|entry| entry.0 == unit).map(|entry| entry.1)
}

fn truncate_instant(unit: &str, microseconds: i64) -> SqlResult<i64> {
    truncate_to_unit(&normalize_unit(unit), microseconds)
}

/// `unit` is in lower case and in the singular.
pub(super) fn truncate_to_unit(unit: &str, microseconds: i64) -> SqlResult<i64> {
    if is_infinite_timestamp(microseconds) {
        return Ok(microseconds);
    }
    let date = convert_to_datetime(microseconds)?.date();
    let (year, month) = match unit {
        "week" => {
            return Ok(convert_to_microseconds(date)
                - i64::from(date.weekday().num_days_from_monday()) * MICROSECONDS_PER_DAY);
        }
        "month" => (date.year(), date.month()),
        "quarter" => (date.year(), date.month0() / 3 * 3 + 1),
        "year" => (date.year(), 1),
        "decade" => (date.year().div_euclid(10) * 10, 1),
        "century" => ((date.year() - 1).div_euclid(100) * 100 + 1, 1),
        "millennium" => ((date.year() - 1).div_euclid(1000) * 1000 + 1, 1),
        _ => {
            return find_unit_length(unit)
                .map(|length| microseconds - microseconds.rem_euclid(length))
                .ok_or_else(|| build_unit_error(unit));
        }
    };
    NaiveDate::from_ymd_opt(year, month, 1)
        .map(convert_to_microseconds)
        .ok_or_else(build_range_error)
}

/// Rounds to a multiple of the second argument, with halves away from `origin`.
fn round_time(row: &Arguments, origin: i64) -> SqlResult<Value> {
    let (distance, unit) = (row.get_integer(0).saturating_sub(origin), row.get_integer(1));
    if !(1..=MICROSECONDS_PER_SECOND).contains(&unit) {
        let message =
            format!("the unit {unit} of round_time is not from 1 to 1000000 microseconds");
        return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
    }
    if is_infinite_timestamp(row.get_integer(0)) {
        return Ok(row.get_value(0).clone());
    }
    let rounded = distance.saturating_add(distance.signum() * unit / 2) / unit * unit;
    Ok(Value::Integer(origin.saturating_add(rounded)))
}

fn find_bin(row: &Arguments) -> SqlResult<Value> {
    let stride = match *row.get_value(0) {
        Value::Interval { months: 0, days, nanoseconds } => {
            i128::from(days) * i128::from(MICROSECONDS_PER_DAY) + i128::from(nanoseconds / 1000)
        }
        _ => return Err(SqlError::unsupported("date_bin with an interval of months or years")),
    };
    if is_infinite_timestamp(row.get_integer(1)) {
        return Ok(row.get_value(1).clone());
    }
    let instant = i128::from(row.get_integer(1));
    let remainder = (stride > 0 && !is_infinite_timestamp(row.get_integer(2)))
        .then(|| (instant - i128::from(row.get_integer(2))).rem_euclid(stride));
    remainder
        .and_then(|remainder| i64::try_from(instant - remainder).ok())
        .map(Value::Integer)
        .ok_or_else(build_range_error)
}

/// Subtracts field by field, and borrows days from the month of the earlier instant.
fn compute_age(row: &Arguments) -> SqlResult<Value> {
    let (first, second) =
        (convert_to_datetime(row.get_integer(0))?, convert_to_datetime(row.get_integer(1))?);
    let (later, earlier, sign) =
        if first >= second { (first, second, 1) } else { (second, first, -1) };
    let read_nanoseconds = |instant: NaiveDateTime| {
        i64::from(instant.num_seconds_from_midnight()) * 1_000_000_000
            + i64::from(instant.nanosecond())
    };
    let nanoseconds = read_nanoseconds(later) - read_nanoseconds(earlier);
    let days = later.day() as i32 - earlier.day() as i32 - i32::from(nanoseconds < 0);
    let months = (later.year() - earlier.year()) * 12 + later.month() as i32
        - earlier.month() as i32
        - i32::from(days < 0);
    let days = if days < 0 { days + i32::from(earlier.num_days_in_month()) } else { days };
    let nanoseconds = nanoseconds.rem_euclid(MICROSECONDS_PER_DAY * 1000) * i64::from(sign);
    Ok(Value::Interval { months: months * sign, days: days * sign, nanoseconds })
}
