//! PostgreSQL's text forms of values, with `DateStyle = ISO, MDY`.

pub(crate) mod array;
pub(crate) mod column;
pub(crate) mod copy_escapes;
pub(crate) mod datetime;
pub(crate) mod interval;
pub(crate) mod number;

use std::fmt::Write;

use rumordb_types::schema::{MAX_NUMERIC_PRECISION, UNCONSTRAINED_NUMERIC_SCALE};
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState, Value};
use uuid::Uuid;

use crate::TimeZone;
use crate::functions::json::parse_json;
use crate::sql_type::{format_base_name, has_undeclared_scale};

/// The longest part of a value that an error message quotes.
const MAX_QUOTED_LENGTH: usize = 200;

/// Calls [`parse_text_in_zone`] with UTC.
pub fn parse_text(column_type: ColumnType, text: &str) -> SqlResult<Value> {
    parse_text_in_zone(column_type, text, TimeZone::UTC)
}

/// Parses `text` as PostgreSQL does for a value that is assigned to a column of `column_type`.
pub fn parse_text_in_zone(column_type: ColumnType, text: &str, zone: TimeZone) -> SqlResult<Value> {
    let trimmed = text.trim_ascii();
    let parsed = match column_type {
        ColumnType::Boolean => parse_boolean(trimmed).map(Value::Boolean),
        ColumnType::SmallInt => number::parse_integer::<i16>(trimmed).map(Value::Integer),
        ColumnType::Integer => number::parse_integer::<i32>(trimmed).map(Value::Integer),
        ColumnType::BigInt => number::parse_integer::<i64>(trimmed).map(Value::Integer),
        ColumnType::Real => number::parse_float::<f32>(trimmed).map(Value::from),
        ColumnType::DoublePrecision => number::parse_float::<f64>(trimmed).map(Value::from),
        ColumnType::Numeric { precision, scale } if has_undeclared_scale(column_type) => {
            number::parse_exact_decimal(trimmed, precision, scale).map(Value::Decimal)
        }
        ColumnType::Numeric { precision, scale } => {
            number::parse_decimal(trimmed, precision, scale).map(Value::Decimal)
        }
        ColumnType::UnconstrainedNumeric => {
            number::parse_exact_decimal(trimmed, MAX_NUMERIC_PRECISION, UNCONSTRAINED_NUMERIC_SCALE)
                .map(Value::Decimal)
        }
        ColumnType::Text | ColumnType::Varchar { .. } | ColumnType::Char { .. } => {
            return Ok(Value::Text(fit_text(column_type, text)?.to_owned()));
        }
        ColumnType::Json | ColumnType::Jsonb => return parse_json(column_type, text),
        ColumnType::Array(element) => {
            let growth = crate::ParsingGrowth::default();
            let parse_element =
                |text: &String| growth.parse_text(element.to_column_type(), text, zone);
            let elements = array::parse_elements(text)?;
            let values =
                elements.iter().map(|text| text.as_ref().map_or(Ok(Value::Null), parse_element));
            return array::build_array_value(element, values);
        }
        ColumnType::Bytea => parse_bytea(text).map(Value::Bytes).ok_or(ParseError::Syntax),
        ColumnType::Uuid => parse_uuid(text).map(Value::Uuid).ok_or(ParseError::Syntax),
        ColumnType::Date => datetime::parse_date(trimmed).map(Value::Integer),
        ColumnType::Time => datetime::parse_time(trimmed).map(Value::Integer),
        ColumnType::Timestamp => datetime::parse_timestamp(trimmed, None).map(Value::Integer),
        ColumnType::TimestampTz => {
            datetime::parse_timestamp(trimmed, Some(zone)).map(Value::Integer)
        }
        ColumnType::Interval => interval::parse_interval(trimmed),
    };
    parsed.map_err(|error| error.describe_error(column_type, text))
}

/// Returns the text form in UTC of `value`, a value of `column_type`. That of NULL is empty.
pub fn format_value(column_type: ColumnType, value: &Value) -> String {
    let mut text = String::new();
    format_text_in_zone(column_type, value, TimeZone::UTC, &mut text);
    text
}

/// Appends the text form of `value`, a value of `column_type`, to `output`. NULL appends nothing.
pub(crate) fn format_text_in_zone(
    column_type: ColumnType,
    value: &Value,
    zone: TimeZone,
    output: &mut String,
) {
    // Writing to a String cannot fail.
    let _ = match (value, column_type) {
        (Value::Null, _) => Ok(()),
        (Value::Boolean(value), _) => output.write_char(if *value { 't' } else { 'f' }),
        (Value::Integer(days), ColumnType::Date) => datetime::write_date(*days, output),
        (Value::Integer(microseconds), ColumnType::Time) => {
            datetime::write_time(microseconds.unsigned_abs(), output)
        }
        (Value::Integer(microseconds), ColumnType::Timestamp) => {
            datetime::write_timestamp(*microseconds, None, output)
        }
        (Value::Integer(microseconds), ColumnType::TimestampTz) => {
            datetime::write_timestamp(*microseconds, Some(zone), output)
        }
        (Value::Integer(value), _) => write!(output, "{value}"),
        (Value::Float(bits), ColumnType::Real) => {
            number::write_float(f64::from_bits(*bits) as f32, 6, output)
        }
        (Value::Float(bits), _) => number::write_float(f64::from_bits(*bits), 15, output),
        (Value::Decimal(value), ColumnType::Numeric { scale, .. }) => {
            number::write_decimal(value, scale, output)
        }
        // The amount of an increment can exceed 64 bits.
        (Value::Decimal(value), ColumnType::BigInt) => write!(output, "{value}"),
        (Value::Decimal(value), _) => {
            number::write_trimmed_decimal(value, UNCONSTRAINED_NUMERIC_SCALE, output)
        }
        (Value::Text(text), ColumnType::Char { length }) => {
            let padding_length = (length as usize).saturating_sub(text.chars().count());
            write!(output, "{text}{}", " ".repeat(padding_length))
        }
        (Value::Text(text), _) => output.write_str(text),
        (Value::Bytes(bytes), _) => write!(output, "\\x{}", hex::encode(bytes)),
        (Value::Uuid(bytes), _) => write!(output, "{}", Uuid::from_bytes(*bytes)),
        (&Value::Interval { months, days, nanoseconds }, _) => {
            interval::write_interval(months, days, nanoseconds / 1000, output)
        }
    };
}

/// Returns the text form of the NUMERIC literal `text`, which keeps its scale.
pub fn normalize_numeric(text: &str) -> SqlResult<String> {
    let value = number::parse_big_decimal(text)
        .map_err(|error| error.describe_error(ColumnType::UnconstrainedNumeric, text))?;
    Ok(value.with_scale(value.fractional_digit_count().max(0)).to_plain_string())
}

/// Returns `text` as a column of the character type `column_type` stores it.
pub(crate) fn fit_text(column_type: ColumnType, text: &str) -> SqlResult<&str> {
    if text.as_bytes().contains(&0) {
        let message = "invalid byte sequence for encoding \"UTF8\": 0x00";
        return Err(SqlError::new(SqlState::CHARACTER_NOT_IN_REPERTOIRE, message));
    }
    let (text, max_length) = match column_type {
        ColumnType::Char { length } => (text.trim_end_matches(' '), length),
        ColumnType::Varchar { max_length: Some(length) } => (text, length),
        _ => return Ok(text),
    };
    let end = text.char_indices().nth(max_length as usize).map_or(text.len(), |(offset, _)| offset);
    if text[end..].bytes().all(|byte| byte == b' ') {
        return Ok(&text[..end]);
    }
    let message = format!("value too long for type {column_type}: \"{text:.MAX_QUOTED_LENGTH$}\"");
    Err(SqlError::new(SqlState::STRING_DATA_RIGHT_TRUNCATION, message))
}

/// Why a text is not a value of a type.
#[derive(Clone, Copy, Debug)]
pub(crate) enum ParseError {
    Syntax,
    Range,
    /// The number has more fractional digits than a NUMERIC without a declared scale keeps.
    Scale(i8),
    /// PostgreSQL accepts the text, but rumordb's type has no such value.
    Unsupported,
}

impl ParseError {
    pub(crate) fn describe_error(self, column_type: ColumnType, text: &str) -> SqlError {
        let is_temporal = column_type.to_arrow().is_temporal();
        let text = format!("\"{text:.MAX_QUOTED_LENGTH$}\"");
        match self {
            Self::Syntax => SqlError::new(
                if is_temporal {
                    SqlState::INVALID_DATETIME_FORMAT
                } else {
                    SqlState::INVALID_TEXT_REPRESENTATION
                },
                format!("invalid input syntax for type {}: {text}", format_base_name(column_type)),
            ),
            Self::Range if is_temporal => SqlError::new(
                SqlState::DATETIME_FIELD_OVERFLOW,
                format!("date/time field value out of range: {text}"),
            ),
            Self::Range => SqlError::new(
                SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
                format!("value {text} is out of range for type {column_type}"),
            ),
            Self::Scale(limit) => {
                let message = format!(
                    "value {text} has more than {limit} fractional digits, the limit of type numeric without a scale"
                );
                SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message).with_hint(
                    "Round the value, or declare the column as numeric(precision, scale).",
                )
            }
            Self::Unsupported => {
                SqlError::unsupported(format_args!("the {column_type} value {text}"))
            }
        }
    }
}

fn parse_boolean(text: &str) -> Result<bool, ParseError> {
    let text = text.to_ascii_lowercase();
    let matches_prefix = |names: [&str; 4]| names.iter().any(|name| name.starts_with(&text));
    match (matches_prefix(["true", "yes", "on", "1"]), matches_prefix(["false", "no", "off", "0"]))
    {
        (is_true, is_false) if is_true != is_false => Ok(is_true),
        _ => Err(ParseError::Syntax),
    }
}

/// Parses eight groups of four digits, with optional hyphens between them and optional braces.
fn parse_uuid(text: &str) -> Option<[u8; 16]> {
    let unbraced = text.strip_prefix('{').and_then(|text| text.strip_suffix('}'));
    let (mut uuid, mut rest) = ([0; 16], unbraced.unwrap_or(text).as_bytes());
    for (index, group) in uuid.chunks_mut(2).enumerate() {
        rest = rest.strip_prefix(b"-").filter(|_| index > 0).unwrap_or(rest);
        hex::decode_to_slice(rest.split_off(..4)?, group).ok()?;
    }
    rest.is_empty().then_some(uuid)
}

fn parse_bytea(text: &str) -> Option<Vec<u8>> {
    if let Some(digits) = text.strip_prefix("\\x") {
        return hex::decode(digits.split_ascii_whitespace().collect::<String>()).ok();
    }
    parse_escaped_bytes(text)
}

/// Parses the `escape` format of a BYTEA.
pub(crate) fn parse_escaped_bytes(text: &str) -> Option<Vec<u8>> {
    let (mut bytes, mut rest) = (Vec::new(), text.as_bytes());
    loop {
        let (byte, tail) = match rest {
            [] => return Some(bytes),
            [b'\\', b'\\', tail @ ..] => (b'\\', tail),
            [b'\\', high @ b'0'..=b'3', middle @ b'0'..=b'7', low @ b'0'..=b'7', tail @ ..] => {
                ((high - b'0') << 6 | (middle - b'0') << 3 | (low - b'0'), tail)
            }
            [b'\\', ..] => return None,
            [byte, tail @ ..] => (*byte, tail),
        };
        bytes.push(byte);
        rest = tail;
    }
}
