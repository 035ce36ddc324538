//! `extract` and `date_part`: the fields of dates, times and intervals.
//!
//! As in PostgreSQL, a cyclic field of an infinite timestamp, such as its month, is NULL, and any
//! other field is infinite. A NUMERIC cannot hold that, so only `date_part` returns it.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, Float64Array, Int32Array};
use arrow::datatypes::DataType;
use chrono::{Datelike, NaiveDate, NaiveDateTime, Timelike};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::preimage::PreimageResult;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, lit,
};
use rumordb_types::schema::UNCONSTRAINED_NUMERIC_SCALE;
use rumordb_types::{SqlError, SqlResult, Value};

use super::builtin::{Arguments, declare_builtins};
use super::calendar::{
    build_unit_error, convert_to_datetime, convert_to_microseconds, normalize_unit,
};
use super::temporal_cast::{build_time_range, read_timestamps};
use super::{apply_to_arrays, build_preimage};
use crate::TimeZone;
use crate::infinity::is_infinite_timestamp;
use crate::text::datetime::{MICROSECONDS_PER_DAY, MICROSECONDS_PER_SECOND};

declare_builtins! {
    date_part(Text, Timestamp) -> DoublePrecision = Rows(|row| extract_float(row, None));
    date_part_in_zone(Text, TimestampTz, Text) -> DoublePrecision = Rows(|row| extract_float(row, Some(TimeZone::parse_name(row.get_text(2))?)));
    extract(Text, Interval) -> UnconstrainedNumeric = Rows(|row| extract_from_interval(row).map(build_numeric));
    extract(Text, Time) -> UnconstrainedNumeric = Rows(|row| extract_from_time(row.get_text(0), row.get_integer(1)).map(build_numeric));
    extract(Text, Timestamp) -> UnconstrainedNumeric = Rows(|row| extract_numeric(row, None));
    extract_in_zone(Text, TimestampTz, Text) -> UnconstrainedNumeric = Rows(|row| extract_numeric(row, Some(TimeZone::parse_name(row.get_text(2))?)));
}

const MILLION: i128 = 1_000_000;

/// The vectorized functions for a constant field, with an INTEGER and a floating-point result.
pub(super) static DATE_PART_FUNCTIONS: LazyLock<[Arc<ScalarUDF>; 2]> = LazyLock::new(|| {
    let signature = || Signature::any(2, Volatility::Immutable);
    [false, true].map(|is_float| Arc::new(DatePart { is_float, signature: signature() }.into()))
});

/// Returns the vectorized call for `field` of `time` in UTC, if that field is an integer.
pub(crate) fn build_date_part(field: &str, time: Expr, is_float: bool) -> Option<Expr> {
    find_integer_field(field)?;
    Some(DATE_PART_FUNCTIONS[usize::from(is_float)].call(vec![lit(field), time]))
}

fn find_integer_field(field: &str) -> Option<fn(NaiveDateTime) -> i32> {
    Some(match field {
        "millennium" => |time| skip_year_zero((time.year() + 999).div_euclid(1000)),
        "century" => |time| skip_year_zero((time.year() + 99).div_euclid(100)),
        "decade" => |time| time.year().div_euclid(10),
        "year" => |time| skip_year_zero(time.year()),
        "isoyear" => |time| skip_year_zero(time.iso_week().year()),
        "quarter" => |time| time.quarter() as i32,
        "month" => |time| time.month() as i32,
        "week" => |time| time.iso_week().week() as i32,
        "day" => |time| time.day() as i32,
        "doy" => |time| time.ordinal() as i32,
        "dow" => |time| time.weekday().num_days_from_sunday() as i32,
        "isodow" => |time| time.weekday().number_from_monday() as i32,
        "hour" => |time| time.hour() as i32,
        "minute" => |time| time.minute() as i32,
        _ => return None,
    })
}

pub(crate) fn is_cyclic_field(field: &str) -> bool {
    !matches!(field, "epoch" | "year" | "isoyear" | "decade" | "century" | "millennium" | "julian")
}

/// Renumbers a year, a century or a millennium so that -1 precedes 1.
fn skip_year_zero(number: i32) -> i32 {
    number - i32::from(number <= 0)
}

fn extract_from_infinity(field: &str, timestamp: i64) -> Option<f64> {
    (!is_cyclic_field(field)).then_some(f64::INFINITY.copysign(timestamp as f64))
}

fn build_infinite_field_error(field: &str) -> SqlError {
    SqlError::unsupported(format_args!("the {field} of an infinite timestamp as a numeric"))
        .with_hint("Use date_part, which returns double precision, or filter with isfinite.")
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct DatePart {
    is_float: bool,
    signature: Signature,
}

impl ScalarUDFImpl for DatePart {
    fn name(&self) -> &str {
        if self.is_float { "date_part[double precision]" } else { "date_part" }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn is_strict(&self) -> bool {
        true
    }

    fn return_type(&self, _argument_types: &[DataType]) -> Result<DataType> {
        Ok(if self.is_float { DataType::Float64 } else { DataType::Int32 })
    }

    fn preimage(
        &self,
        arguments: &[Expr],
        result: &Expr,
        context: &SimplifyContext,
    ) -> Result<PreimageResult> {
        let Some(&ScalarValue::Int32(Some(year @ 1..))) = result.as_literal() else {
            return Ok(PreimageResult::None);
        };
        let source = context.get_data_type(&arguments[1])?;
        let find_start = |year| NaiveDate::from_yo_opt(year, 1).map(convert_to_microseconds);
        let build_range = || build_time_range(&source, [find_start(year)?, find_start(year + 1)?]);
        build_preimage(&arguments[1], build_range().filter(|_| arguments[0] == lit("year")))
    }

    fn invoke_with_args(&self, arguments: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let field = match &arguments.args[0] {
            ColumnarValue::Scalar(field) => field.try_as_str().flatten().unwrap_or_default(),
            ColumnarValue::Array(_) => "",
        };
        let Some(read_field) = find_integer_field(field) else {
            return internal_err!("\"{field}\" is not a constant integer field of date_part");
        };
        let extract_finite = |time| convert_to_datetime(time).ok().map(read_field);
        apply_to_arrays(&arguments.args[1..], |arrays| -> SqlResult<ArrayRef> {
            let times = read_timestamps(&arrays[0])?;
            if self.is_float {
                let fields: Float64Array = times.unary_opt(|time| {
                    extract_finite(time)
                        .map(f64::from)
                        .or_else(|| extract_from_infinity(field, time))
                });
                return Ok(Arc::new(fields));
            }
            if !is_cyclic_field(field) && times.iter().flatten().any(is_infinite_timestamp) {
                return Err(build_infinite_field_error(field));
            }
            let fields: Int32Array = times.unary_opt(extract_finite);
            Ok(Arc::new(fields))
        })
    }
}

/// Returns the NUMERIC `millionths / 10^6`.
fn build_numeric(millionths: i128) -> Value {
    Value::Decimal(millionths * 10i128.pow(UNCONSTRAINED_NUMERIC_SCALE as u32 - 6))
}

fn extract_numeric(row: &Arguments, zone: Option<TimeZone>) -> SqlResult<Value> {
    let (field, instant) = (normalize_unit(row.get_text(0)), row.get_integer(1));
    match is_infinite_timestamp(instant) {
        true if is_cyclic_field(&field) => Ok(Value::Null),
        true => Err(build_infinite_field_error(&field)),
        false => extract_from_instant(&field, instant, zone).map(build_numeric),
    }
}

fn extract_float(row: &Arguments, zone: Option<TimeZone>) -> SqlResult<Value> {
    let (field, instant) = (normalize_unit(row.get_text(0)), row.get_integer(1));
    if is_infinite_timestamp(instant) {
        return Ok(extract_from_infinity(&field, instant).map_or(Value::Null, Value::from));
    }
    Ok((extract_from_instant(&field, instant, zone)? as f64 / 1e6).into())
}

/// Returns the field in millionths, as the two following functions do.
fn extract_from_instant(field: &str, instant: i64, zone: Option<TimeZone>) -> SqlResult<i128> {
    let offset = zone.map_or(0, |zone| zone.find_instant_offset(instant));
    let (local_time, offset_seconds) =
        (instant.saturating_add(offset), offset / MICROSECONDS_PER_SECOND);
    let amount = match field {
        "epoch" => return Ok(instant.into()),
        "timezone" if zone.is_some() => offset_seconds,
        "timezone_hour" if zone.is_some() => offset_seconds / 3600,
        "timezone_minute" if zone.is_some() => offset_seconds / 60 % 60,
        _ if let Some(read_field) = find_integer_field(field) => {
            read_field(convert_to_datetime(local_time)?).into()
        }
        _ => return extract_from_time(field, local_time.rem_euclid(MICROSECONDS_PER_DAY)),
    };
    Ok(i128::from(amount) * MILLION)
}

fn extract_from_time(field: &str, microseconds: i64) -> SqlResult<i128> {
    let microseconds = i128::from(microseconds);
    Ok(match normalize_unit(field).as_str() {
        "epoch" => microseconds,
        "hour" => microseconds / (3600 * MILLION) * MILLION,
        "minute" => microseconds / (60 * MILLION) % 60 * MILLION,
        "second" => microseconds % (60 * MILLION),
        "millisecond" => microseconds % (60 * MILLION) * 1000,
        "microsecond" => microseconds % (60 * MILLION) * MILLION,
        _ => return Err(build_unit_error(field)),
    })
}

fn extract_from_interval(row: &Arguments) -> SqlResult<i128> {
    let interval = row.get_interval(1);
    let (months, days, microseconds) =
        (interval.months, interval.days, interval.nanoseconds / 1000);
    let amount = match normalize_unit(row.get_text(0)).as_str() {
        "epoch" => {
            // A year has 365.25 days and a month 30.
            let quarter_days = i128::from(months / 12) * 1461
                + (i128::from(months % 12) * 30 + i128::from(days)) * 4;
            return Ok(
                quarter_days * i128::from(MICROSECONDS_PER_DAY / 4) + i128::from(microseconds)
            );
        }
        "year" => months / 12,
        "quarter" => months % 12 / 3 + 1,
        "month" => months % 12,
        "day" => days,
        _ => return extract_from_time(row.get_text(0), microseconds),
    };
    Ok(i128::from(amount) * MILLION)
}
