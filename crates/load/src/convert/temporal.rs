//! The range and the time zone of a Parquet file's dates and timestamps.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, make_array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type, TimeUnit};
use chrono::NaiveDate;
use rumordb_sql::{TimeZone, parse_text};
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState, Value};

use super::{MICROSECONDS_PER_DAY, RowError};

/// Returns the text of each infinite date or timestamp of `array`, by row index. Writers store
/// infinity as the extreme integer of any unit. Any other value outside the calendar is an error.
pub fn find_infinite_rows(array: &ArrayRef) -> Result<HashMap<usize, &'static str>, RowError> {
    let (units_per_day, infinity) = match array.data_type() {
        DataType::Date32 => (1, i64::from(i32::MAX)),
        DataType::Timestamp(TimeUnit::Second, _) => (86_400, i64::MAX),
        DataType::Timestamp(TimeUnit::Millisecond, _) | DataType::Date64 => (86_400_000, i64::MAX),
        DataType::Timestamp(TimeUnit::Microsecond, _) => (MICROSECONDS_PER_DAY, i64::MAX),
        DataType::Timestamp(TimeUnit::Nanosecond, _) => (MICROSECONDS_PER_DAY * 1000, i64::MAX),
        _ => return Ok(HashMap::new()),
    };
    let count_units = |date: NaiveDate| units_per_day.saturating_mul(date.to_epoch_days().into());
    let valid_range = count_units(NaiveDate::MIN).max(1 - infinity)
        ..count_units(NaiveDate::MAX).saturating_add(units_per_day).min(infinity);
    let values = cast(array, &DataType::Int64).map_err(|error| (0, error.into()))?;
    let values = values.as_primitive::<Int64Type>().iter().enumerate();
    let outliers = values.filter_map(|(row, value)| {
        Some(row).zip(value.filter(|value| !valid_range.contains(value)))
    });
    let describe_outlier = |(row, value): (usize, i64)| match value {
        _ if value >= infinity => Ok((row, "infinity")),
        _ if value <= -infinity => Ok((row, "-infinity")),
        _ => {
            let message = format!("day {} after 1970-01-01 is out of range", value / units_per_day);
            Err((row, SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, message)))
        }
    };
    outliers.map(describe_outlier).collect()
}

/// Converts the signed ISO 8601 year at the start of `text` to PostgreSQL's notation. Year 0 is 1 BC.
pub fn standardize_year(text: String) -> String {
    let end = text.match_indices('-').map(|(index, _)| index).find(|&index| index > 0);
    let (year, rest) = text.split_at(end.unwrap_or(0));
    match year.parse::<i32>() {
        Ok(year @ ..=0) => format!("{:04}{rest} BC", 1 - year),
        Ok(year @ 10_000..) => format!("{year}{rest}"),
        _ => text,
    }
}

/// Returns the timestamps `array` with the same integers, and with `zone` in their type.
pub fn set_time_zone(array: &ArrayRef, zone: Option<Arc<str>>) -> Result<ArrayRef, RowError> {
    let describe_error = |error| (0, SqlError::from(error));
    match array.data_type() {
        DataType::Dictionary(_, values) => {
            set_time_zone(&cast(array, values).map_err(describe_error)?, zone)
        }
        &DataType::Timestamp(unit, _) => {
            let data = array.to_data().into_builder().data_type(DataType::Timestamp(unit, zone));
            data.build().map(make_array).map_err(describe_error)
        }
        _ => Ok(Arc::clone(array)),
    }
}

/// Parses the time zone of an Arrow type: a name, or an offset east of UTC such as `+02:00`.
pub fn parse_time_zone(text: &str) -> SqlResult<TimeZone> {
    if text.starts_with(['+', '-'])
        && let Value::Integer(microseconds) =
            parse_text(ColumnType::TimestampTz, &format!("1970-01-01 00:00{text}"))?
    {
        return Ok(TimeZone::Fixed((-microseconds / 1_000_000) as i32));
    }
    TimeZone::parse_name(text)
}
