//! The functions of instants that depend on a time zone.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, TimestampMicrosecondArray};
use arrow::datatypes::{DataType, Int64Type, IntervalMonthDayNano, TimestampMicrosecondType};
use chrono::{DateTime, Months, TimeDelta, Utc};
use rumordb_kernels::ValueInterner;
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
    timezone(Text, Timestamp) -> TimestampTz = Arrays(|arrays| shift_by_row_zones(arrays, TimestampTz));
    timezone(Text, TimestampTz) -> Timestamp = Arrays(|arrays| shift_by_row_zones(arrays, Timestamp));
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
    let mut conversion = ZoneConversion::new(zone, target);
    let times = array.as_primitive::<TimestampMicrosecondType>().values().iter();
    let shifted = times.map(|&time| conversion.shift_time(time)).collect();
    Arc::new(
        TimestampMicrosecondArray::new(shifted, array.nulls().cloned())
            .with_data_type(target.to_arrow()),
    )
}

/// Like [`shift_timestamps`], for the `arguments` of `timezone` with a zone name in each row.
fn shift_by_row_zones(arguments: &[ArrayRef], target: ColumnType) -> SqlResult<ArrayRef> {
    let names = arrow::compute::cast(&arguments[0], &DataType::Utf8)?;
    let times = arguments[1].as_primitive::<TimestampMicrosecondType>();
    let mut interner = ValueInterner::new(&DataType::Utf8)?;
    let ids = interner.intern_values(&names)?.with_nulls(times.nulls().cloned());
    let mut conversions = Vec::from_iter((0..interner.get_value_count()).map(|_| None));
    let (indices, mut shifted) = (ids.to_indices(0, 0), vec![0; times.len()]);
    for row in ids.find_valid_rows().set_indices() {
        let conversion = match &mut conversions[indices[row] as usize] {
            Some(conversion) => conversion,
            missing => {
                let zone =
                    TimeZone::parse_abbreviation_or_name(names.as_string::<i32>().value(row))?;
                missing.insert(ZoneConversion::new(zone, target))
            }
        };
        shifted[row] = conversion.shift_time(times.value(row));
    }
    Ok(Arc::new(
        TimestampMicrosecondArray::new(shifted.into(), ids.get_nulls().cloned())
            .with_data_type(target.to_arrow()),
    ))
}

/// The conversion of many times in one zone to the type `target`.
struct ZoneConversion {
    zone: TimeZone,
    target: ColumnType,
    /// Each entry has a day, and its shift unless the day has a transition.
    cache: Vec<(i64, Option<i64>)>,
}

impl ZoneConversion {
    fn new(zone: TimeZone, target: ColumnType) -> Self {
        Self { zone, target, cache: vec![(i64::MIN, None); CACHED_DAY_COUNT] }
    }

    fn shift_time(&mut self, time: i64) -> i64 {
        let find_shift = |time| match self.target {
            ColumnType::Timestamp => self.zone.find_instant_offset(time),
            _ => -self.zone.find_local_offset(time),
        };
        let day = time.div_euclid(MICROSECONDS_PER_DAY);
        let entry = &mut self.cache[day as usize % CACHED_DAY_COUNT];
        if entry.0 != day {
            let [first, last] =
                [day, day + 1].map(|day| find_shift(day.saturating_mul(MICROSECONDS_PER_DAY)));
            *entry = (day, (first == last).then_some(first));
        }
        shift_finite(time, entry.1.unwrap_or_else(|| find_shift(time)))
    }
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
