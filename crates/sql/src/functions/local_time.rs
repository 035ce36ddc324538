//! The functions of instants that depend on a time zone.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, TimestampMicrosecondArray};
use arrow::datatypes::{DataType, Int64Type, IntervalMonthDayNano, TimestampMicrosecondType};
use chrono::{DateTime, Months, TimeDelta, Utc};
use rumordb_types::{ColumnType, SqlResult, Value};

use super::builtin::{Arguments, declare_builtins};
use super::calendar::{
    build_range_error, convert_to_datetime, find_unit_length, normalize_unit, truncate_to_unit,
};
use crate::TimeZone;
use crate::infinity::{is_infinite_timestamp, shift_finite};
use crate::text::datetime::MICROSECONDS_PER_DAY;

declare_builtins! {
    add_in_zone(TimestampTz, Interval, Text) -> TimestampTz = Rows(|row| add_interval(row.get_integer(0), row.get_interval(1), TimeZone::parse_name(row.get_text(2))?).map(Value::Integer));
    date_trunc(Text, TimestampTz, Text) -> TimestampTz = Rows(|row| truncate_in_zone(row, read_zone(row, 2)?));
    timezone(Text, Timestamp) -> TimestampTz = Rows(|row| Ok(Value::Integer(read_zone(row, 0)?.convert_from_local(row.get_integer(1)))));
    timezone(Text, TimestampTz) -> Timestamp = Rows(|row| Ok(Value::Integer(read_zone(row, 0)?.convert_to_local(row.get_integer(1)))));
    timezone(Interval, Timestamp) -> TimestampTz = Rows(|row| Ok(Value::Integer(read_zone(row, 0)?.convert_from_local(row.get_integer(1)))));
    timezone(Interval, TimestampTz) -> Timestamp = Rows(|row| Ok(Value::Integer(read_zone(row, 0)?.convert_to_local(row.get_integer(1)))));
    truncate_in_zone(Text, TimestampTz, Text) -> TimestampTz = Rows(|row| truncate_in_zone(row, TimeZone::parse_name(row.get_text(2))?));
}

/// The timestamps that the calendar functions can read.
const FINITE_TIMESTAMPS: RangeInclusive<i64> =
    DateTime::<Utc>::MIN_UTC.timestamp_micros()..=DateTime::<Utc>::MAX_UTC.timestamp_micros();
/// The number of days whose offsets one conversion remembers.
const CACHED_DAY_COUNT: usize = 512;

/// Converts instants to local times if `target` is TIMESTAMP, and else local times to instants.
pub(crate) fn shift_timestamps(array: &ArrayRef, zone: TimeZone, target: ColumnType) -> ArrayRef {
    let find_shift = |time| match target {
        ColumnType::Timestamp => zone.find_instant_offset(time),
        _ => -zone.find_local_offset(time),
    };
    // Each entry has a day, and its shift unless the day has a transition.
    let mut cache = [(i64::MIN, None); CACHED_DAY_COUNT];
    let times = array.as_primitive::<TimestampMicrosecondType>();
    let shifted = times.values().iter().map(|&time| {
        let day = time.div_euclid(MICROSECONDS_PER_DAY);
        let entry = &mut cache[day as usize % CACHED_DAY_COUNT];
        if entry.0 != day {
            let [first, last] =
                [day, day + 1].map(|day| find_shift(day.saturating_mul(MICROSECONDS_PER_DAY)));
            *entry = (day, (first == last).then_some(first));
        }
        shift_finite(time, entry.1.unwrap_or_else(|| find_shift(time)))
    });
    let shifted = TimestampMicrosecondArray::new(shifted.collect(), array.nulls().cloned());
    Arc::new(shifted.with_data_type(target.to_arrow()))
}

/// Computes [`super::internal::InternalFunction::ZonePeriod`].
pub(super) fn compute_zone_periods(array: &ArrayRef, zone: TimeZone) -> SqlResult<ArrayRef> {
    let is_local = !matches!(array.data_type(), DataType::Timestamp(_, Some(_)));
    let times = super::temporal_cast::read_timestamps(array)?;
    Ok(Arc::new(times.unary::<_, Int64Type>(|time| zone.find_last_transition(time, is_local))))
}

fn read_zone(row: &Arguments, index: usize) -> SqlResult<TimeZone> {
    match *row.get_value(index) {
        Value::Text(ref name) => TimeZone::parse_abbreviation_or_name(name),
        ref interval => TimeZone::from_interval(interval),
    }
}

fn truncate_in_zone(row: &Arguments, zone: TimeZone) -> SqlResult<Value> {
    let (unit, instant) = (normalize_unit(row.get_text(0)), row.get_integer(1));
    let local_time = zone.convert_to_local(instant);
    let truncated = truncate_to_unit(&unit, local_time)?;
    // A unit below a day keeps the offset of the instant.
    Ok(Value::Integer(match find_unit_length(&unit) {
        Some(..MICROSECONDS_PER_DAY) => truncated - (local_time - instant),
        _ => zone.convert_from_local(truncated),
    }))
}

/// Adds the months, and then the days, to the local time, and the rest to the instant.
pub(super) fn add_interval(
    mut instant: i64,
    interval: IntervalMonthDayNano,
    zone: TimeZone,
) -> SqlResult<i64> {
    if is_infinite_timestamp(instant) {
        return Ok(instant);
    }
    let IntervalMonthDayNano { months, mut days, nanoseconds } = interval;
    let mut microseconds = i128::from(nanoseconds / 1000);
    if let TimeZone::Fixed(_) = zone {
        microseconds += i128::from(std::mem::take(&mut days)) * i128::from(MICROSECONDS_PER_DAY);
    }
    for (months, days) in [(months, 0), (0, days)].into_iter().filter(|&step| step != (0, 0)) {
        let local_time = convert_to_datetime(zone.convert_to_local(instant))?;
        let moved = match Months::new(months.unsigned_abs()) {
            magnitude if months < 0 => local_time.checked_sub_months(magnitude),
            magnitude => local_time.checked_add_months(magnitude),
        };
        let moved = moved.and_then(|time| time.checked_add_signed(TimeDelta::days(days.into())));
        let moved = moved.ok_or_else(build_range_error)?.and_utc().timestamp_micros();
        instant = zone.convert_from_local(moved);
    }
    let result = i64::try_from(i128::from(instant) + microseconds).ok();
    result.filter(|result| FINITE_TIMESTAMPS.contains(result)).ok_or_else(build_range_error)
}
