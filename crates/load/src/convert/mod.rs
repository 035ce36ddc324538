//! Conversion of a file's values to the types of their columns, without silent loss.

mod array;
mod notation;
mod temporal;

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{ArrayRef, StringBuilder};
use bigdecimal::BigDecimal;
use rumordb_sql::{
    build_array_value, format_value, is_interval_exact, parse_elements, parse_text,
    parse_text_in_zone,
};
use rumordb_types::array::build_array;
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState, Value};

pub use self::array::{RowError, check_convertible, convert_array};
pub use self::temporal::set_time_zone;
use crate::FormatOptions;
use crate::table::TableColumn;

pub const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;
const DATE_LENGTH: usize = "2026-01-05".len();

/// Builds the array of a column from texts.
pub struct ColumnBuilder<'a> {
    column: &'a TableColumn,
    options: &'a FormatOptions,
    values: Values,
}

enum Values {
    /// Texts of any length, which need no parsing and no allocation each.
    Texts(StringBuilder),
    Parsed(Vec<Value>),
}

impl<'a> ColumnBuilder<'a> {
    pub fn new(column: &'a TableColumn, options: &'a FormatOptions) -> Self {
        let values = if is_unlimited_text(column.column_type) {
            Values::Texts(StringBuilder::new())
        } else {
            Values::Parsed(Vec::new())
        };
        Self { column, options, values }
    }

    /// Appends the value of `text`, or NULL.
    pub fn append_text(&mut self, text: Option<&str>) -> SqlResult<()> {
        self.append_text_with_options(text, self.options)
    }

    /// Like [`Self::append_text`], for a `text` in the notation of `options`.
    pub fn append_text_with_options(
        &mut self,
        text: Option<&str>,
        options: &FormatOptions,
    ) -> SqlResult<()> {
        let column_type = self.column.column_type;
        match (&mut self.values, text) {
            (_, None) if !self.column.is_nullable => return Err(build_null_error()),
            (Values::Texts(texts), None) => texts.append_null(),
            (Values::Texts(texts), Some(text)) => {
                if text.contains('\0') {
                    parse_text(column_type, text)?;
                }
                texts.append_value(text);
            }
            (Values::Parsed(values), None) => values.push(Value::Null),
            (Values::Parsed(values), Some(text)) => {
                values.push(parse_value(column_type, text, options)?)
            }
        }
        Ok(())
    }

    /// Appends `array`, which has the array type of the column.
    pub fn append_array(&mut self, array: Value) {
        match &mut self.values {
            Values::Parsed(values) => values.push(array),
            Values::Texts(_) => unreachable!("only a text column has `Values::Texts`"),
        }
    }

    pub fn finish_array(self) -> SqlResult<ArrayRef> {
        match self.values {
            Values::Texts(mut texts) => Ok(Arc::new(texts.finish())),
            Values::Parsed(values) => build_array(self.column.column_type, &values),
        }
    }
}

fn is_unlimited_text(column_type: ColumnType) -> bool {
    matches!(column_type, ColumnType::Text | ColumnType::Varchar { max_length: None })
}

/// Returns whether an empty text is a value of `column_type`.
pub fn can_be_blank(column_type: ColumnType) -> bool {
    use ColumnType::*;
    matches!(column_type, Text | Varchar { .. } | Char { .. } | Bytea)
}

/// Returns whether `text` is NULL or a value of `column`, at least with a further option, as `2,49` is.
pub fn is_plausible_value(column: &TableColumn, text: &str, options: &FormatOptions) -> bool {
    let result = ColumnBuilder::new(column, options).append_text(Some(text));
    text.is_empty()
        || options.null_text.as_deref() == Some(text)
        || result.err().is_none_or(|error| error.hint.is_some())
}

/// Returns the error for a `text` that some writers use for NULL.
pub fn build_null_ambiguity_error(text: &str) -> SqlError {
    SqlError::new(SqlState::BAD_COPY_FILE_FORMAT, format!("{text} can be NULL or a text"))
        .with_hint(format!("{} Otherwise pass --null ''.", notation::build_null_hint(text)))
}

fn build_null_error() -> SqlError {
    SqlError::new(SqlState::NOT_NULL_VIOLATION, "null value violates not-null constraint")
}

/// Parses `text` as `COPY` does, after rewriting the notations that `options` select.
pub fn parse_value(
    column_type: ColumnType,
    text: &str,
    options: &FormatOptions,
) -> SqlResult<Value> {
    if let ColumnType::Array(element) = column_type {
        let parse_element = |text: String| parse_value(element.to_column_type(), &text, options);
        let elements = parse_elements(text)?.into_iter();
        return build_array_value(
            element,
            elements.map(|text| text.map_or(Ok(Value::Null), parse_element)),
        );
    }
    let standard: Cow<str> = notation::standardize_text(column_type, text, options)?;
    let value = parse_text_in_zone(column_type, &standard, options.get_time_zone())
        .map_err(|error| notation::add_hint(error, column_type, text, options))?;
    if options.allow_lossy || is_lossless(column_type, &standard, &value) {
        return Ok(value);
    }
    Err(build_loss_error(column_type, text, &value))
}

/// Returns false if parsing `text` as `value` rounded it or dropped a part of it.
fn is_lossless(column_type: ColumnType, text: &str, value: &Value) -> bool {
    // The parser removes the spaces that exceed the length. Those of a CHAR are only padding.
    if let ColumnType::Varchar { max_length: Some(max_length) } = column_type {
        return !text.ends_with(' ') || text.chars().count() <= max_length as usize;
    }
    let text = text.trim_ascii();
    // A date may contain points too, but none of its fields has more than six digits.
    let fits_microseconds = || {
        text.match_indices('.').all(|(index, _)| has_only_zeros_after(&text.as_bytes()[index..], 6))
    };
    match (column_type, value) {
        (ColumnType::Numeric { scale, .. }, _)
            if !text.bytes().any(|byte| byte.eq_ignore_ascii_case(&b'e')) =>
        {
            has_only_zeros_after(text.as_bytes(), scale as usize)
        }
        (_, Value::Decimal(_)) => is_same_number(column_type, text, value),
        (ColumnType::Date, &Value::Integer(days)) if text.len() > DATE_LENGTH => {
            parse_text(ColumnType::Timestamp, text)
                == Ok(Value::Integer(days * MICROSECONDS_PER_DAY))
        }
        (ColumnType::Timestamp, _) => {
            let has_no_zone = text.bytes().all(|byte| b"0123456789:.- T".contains(&byte))
                && text.rfind('-').is_none_or(|index| index <= "2026-01".len());
            fits_microseconds()
                && (has_no_zone || parse_text(ColumnType::TimestampTz, text).as_ref() == Ok(value))
        }
        (ColumnType::Time, _) if text.bytes().any(|byte| !b"0123456789:.".contains(&byte)) => {
            let parse_as = |target| parse_text(target, &format!("2000-01-01 {text}")).ok();
            fits_microseconds()
                && parse_as(ColumnType::Timestamp) == parse_as(ColumnType::TimestampTz)
        }
        (ColumnType::TimestampTz | ColumnType::Time, _) => fits_microseconds(),
        (ColumnType::Interval, _) => fits_microseconds() && is_interval_exact(text),
        (_, &Value::Float(bits)) => is_float_lossless(column_type, text, f64::from_bits(bits)),
        _ => true,
    }
}

/// Returns true if `number`, printed with as many significant digits as `text`, equals `text`.
/// So a REAL holds `0.1` and `0.100000001`, but not `16777217`.
fn is_float_lossless(column_type: ColumnType, text: &str, number: f64) -> bool {
    let exact_digit_count = if column_type == ColumnType::Real { f32::DIGITS } else { f64::DIGITS };
    let mantissa = text.split(['e', 'E']).next().unwrap_or(text);
    let digits = mantissa.trim_matches(['+', '-', '0', '.']);
    let digit_count = digits.bytes().filter(u8::is_ascii_digit).count();
    digit_count == 0
        || digit_count <= exact_digit_count as usize && number.abs() >= f32::MIN_POSITIVE.into()
        || text.parse::<BigDecimal>().ok() == format!("{number:.*e}", digit_count - 1).parse().ok()
        || is_same_number(column_type, text, &number.into())
}

/// Returns true if the fraction of `number` has no digit but zero after the first `scale`.
fn has_only_zeros_after(number: &[u8], scale: usize) -> bool {
    let fraction = number.iter().skip_while(|&&byte| byte != b'.').skip(1);
    fraction.take_while(|byte| byte.is_ascii_digit()).skip(scale).all(|&digit| digit == b'0')
}

fn is_same_number(column_type: ColumnType, text: &str, value: &Value) -> bool {
    text.parse::<BigDecimal>().ok() == format_value(column_type, value).parse().ok()
}

fn build_loss_error(column_type: ColumnType, text: &str, value: &Value) -> SqlError {
    let is_number = column_type.to_arrow().is_numeric();
    let stored = format_value(column_type, value);
    let (state, stored) = match column_type {
        ColumnType::Varchar { .. } => {
            (SqlState::STRING_DATA_RIGHT_TRUNCATION, format!("\"{stored:.200}\""))
        }
        _ if is_number => (SqlState::NUMERIC_VALUE_OUT_OF_RANGE, stored),
        _ => (SqlState::DATETIME_FIELD_OVERFLOW, stored),
    };
    let hint = match column_type {
        ColumnType::Real | ColumnType::DoublePrecision => {
            " A column of type numeric holds more digits."
        }
        _ if is_number => " If the point groups thousands, pass --decimal-separator comma.",
        ColumnType::Timestamp => " A column of type timestamptz takes time zones into account.",
        _ => "",
    };
    SqlError::new(state, format!("type {column_type} would store \"{text:.200}\" as {stored}"))
        .with_hint(format!("To accept that, pass --allow-lossy.{hint}"))
}
