//! PostgreSQL's binary forms of values.

use bytes::BufMut;
use rumordb_sql::{INFINITE_DATE, INFINITE_TIMESTAMP, parse_text};
use rumordb_statement::{Argument, ParameterType};
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState, Value};

use super::catalog_types::JSONB_VERSION;
use super::decode_utf8;
use super::numeric::decode_numeric;
use super::parameter::ArgumentDecoder;

/// The days from 1970, the epoch of stored values, to 2000, the epoch of the protocol.
const EPOCH_DAYS: i64 = 10_957;
const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;
const EPOCH_MICROSECONDS: i64 = EPOCH_DAYS * MICROSECONDS_PER_DAY;
/// The days that a text can name, from 24 November 4714 BC to the end of 262142, in days since 1970.
const DAY_RANGE: std::ops::Range<i64> = -2_440_588..95_026_237;

/// Decodes a value of `column_type`, without applying its length or precision.
pub fn decode_binary(column_type: ColumnType, bytes: &[u8]) -> SqlResult<Argument> {
    let build_format_error = || {
        let message =
            format!("incorrect binary data format for type {column_type}: {} bytes", bytes.len());
        SqlError::new(SqlState::INVALID_BINARY_REPRESENTATION, message)
    };
    macro_rules! read_number {
        ($number:ty) => {
            <$number>::from_be_bytes(bytes.try_into().map_err(|_| build_format_error())?)
        };
    }
    let check_temporal_range = |value: i64, is_in_range: bool| {
        let message = || format!("{column_type} out of range: {value}");
        let result = is_in_range.then_some(value);
        result.ok_or_else(|| SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, message()))
    };
    let value = match column_type {
        ColumnType::Text | ColumnType::Varchar { .. } | ColumnType::Char { .. } => {
            return Ok(Argument::Untyped(decode_utf8(bytes)?.to_owned()));
        }
        ColumnType::Array(_) => {
            return ArgumentDecoder(&ParameterType::from_column_type(column_type))
                .decode_binary_array(bytes);
        }
        ColumnType::Json => parse_text(column_type, decode_utf8(bytes)?)?,
        ColumnType::Jsonb => {
            let text = bytes.strip_prefix(&[JSONB_VERSION]).ok_or_else(build_format_error)?;
            parse_text(column_type, decode_utf8(text)?)?
        }
        ColumnType::Numeric { .. } | ColumnType::UnconstrainedNumeric => {
            return decode_numeric(bytes).ok_or_else(build_format_error)?.map(Argument::Numeric);
        }
        ColumnType::Boolean => Value::Boolean(read_number!(u8) != 0),
        ColumnType::SmallInt => Value::Integer(read_number!(i16).into()),
        ColumnType::Integer => Value::Integer(read_number!(i32).into()),
        ColumnType::BigInt => Value::Integer(read_number!(i64)),
        ColumnType::Real => f64::from(read_number!(f32)).into(),
        ColumnType::DoublePrecision => read_number!(f64).into(),
        ColumnType::Bytea => Value::Bytes(bytes.to_vec()),
        ColumnType::Uuid => Value::Uuid(read_number!(u128).to_be_bytes()),
        ColumnType::Date => Value::Integer(match read_number!(i32) {
            infinite @ (i32::MIN | i32::MAX) => (infinite.signum() * INFINITE_DATE).into(),
            days => {
                let days = i64::from(days) + EPOCH_DAYS;
                check_temporal_range(days, DAY_RANGE.contains(&days))?
            }
        }),
        ColumnType::Time => {
            let time = read_number!(i64);
            Value::Integer(check_temporal_range(time, (0..=MICROSECONDS_PER_DAY).contains(&time))?)
        }
        ColumnType::Timestamp | ColumnType::TimestampTz => {
            Value::Integer(match read_number!(i64) {
                infinite @ (i64::MIN | i64::MAX) => infinite.signum() * INFINITE_TIMESTAMP,
                time => {
                    let time = time.saturating_add(EPOCH_MICROSECONDS);
                    let days = time.div_euclid(MICROSECONDS_PER_DAY);
                    check_temporal_range(time, DAY_RANGE.contains(&days))?
                }
            })
        }
        ColumnType::Interval => {
            let fields = read_number!(i128);
            let time = (fields >> 64) as i64;
            let nanoseconds = check_temporal_range(time, time.checked_mul(1000).is_some())? * 1000;
            Value::Interval { months: fields as i32, days: (fields >> 32) as i32, nanoseconds }
        }
    };
    Ok(Argument::Typed(column_type, value))
}

/// Returns `value` relative to `epoch`. The protocol sends infinities as the extremes of their type.
fn shift_epoch(value: i64, epoch: i64, infinity: i64) -> i64 {
    match value {
        _ if value >= infinity => infinity,
        _ if value <= -infinity => -infinity - 1,
        _ => value.saturating_sub(epoch),
    }
}

/// Appends the binary form of `value`. That of a NUMERIC derives from its text form instead.
pub fn encode_binary(column_type: ColumnType, value: &Value, output: &mut Vec<u8>) {
    match (value, column_type) {
        (Value::Null | Value::Decimal(_), _) => {}
        (&Value::Boolean(value), _) => output.put_u8(value.into()),
        (&Value::Integer(value), ColumnType::SmallInt) => output.put_i16(value as i16),
        (&Value::Integer(value), ColumnType::Integer) => output.put_i32(value as i32),
        (&Value::Integer(days), ColumnType::Date) => {
            output.put_i32(shift_epoch(days, EPOCH_DAYS, INFINITE_DATE.into()) as i32)
        }
        (&Value::Integer(time), ColumnType::Timestamp | ColumnType::TimestampTz) => {
            output.put_i64(shift_epoch(time, EPOCH_MICROSECONDS, INFINITE_TIMESTAMP));
        }
        (&Value::Integer(value), _) => output.put_i64(value),
        (&Value::Float(bits), ColumnType::Real) => output.put_f32(f64::from_bits(bits) as f32),
        (&Value::Float(bits), _) => output.put_u64(bits),
        (Value::Text(text), _) => output.put_slice(text.as_bytes()),
        (Value::Bytes(bytes), _) => output.put_slice(bytes),
        (Value::Uuid(bytes), _) => output.put_slice(bytes),
        (&Value::Interval { months, days, nanoseconds }, _) => {
            output.put_i64(nanoseconds / 1000);
            output.put_i32(days);
            output.put_i32(months);
        }
    }
}
