//! The value of a parameter or a literal, and its conversion to the type of a column.

use arrow::array::ArrayRef;
use arrow::util::display::array_value_to_string;
use rumordb_sql::{
    TimeZone, assign_array_in_zone, build_array_value, cast_array, find_column_type, format_value,
    normalize_numeric, parse_text, parse_text_in_zone,
};
use rumordb_types::array::{build_array, read_value};
use rumordb_types::schema::{MAX_NUMERIC_PRECISION, UNCONSTRAINED_NUMERIC_SCALE};
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState, Value};

use super::{TypeFamily, check_range, get_type_family};

const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;

/// A value that has not been assigned to a column yet.
#[derive(Clone, Debug, PartialEq)]
pub enum Argument {
    /// The literal `NULL`.
    Null,
    /// A string, which takes the type that its context requires.
    Untyped(String),
    /// A NUMERIC in decimal notation, so that it keeps every digit.
    Numeric(String),
    /// Any other value, or a NULL of a known type.
    Typed(ColumnType, Value),
    /// An array with its element type. It has no elements if it is NULL.
    Array(ColumnType, Option<Vec<Argument>>),
}

impl Argument {
    /// Returns the value of a number in SQL text, with the type that PostgreSQL gives it.
    pub(crate) fn parse_number_literal(text: &str) -> Self {
        match text.parse::<i64>() {
            Ok(value) if i32::try_from(value).is_ok() => {
                Self::Typed(ColumnType::Integer, Value::Integer(value))
            }
            Ok(value) => Self::Typed(ColumnType::BigInt, Value::Integer(value)),
            Err(_) => Self::Numeric(text.to_owned()),
        }
    }

    /// Returns the first value of `array`, a column of a query result.
    pub(crate) fn from_array(array: &ArrayRef) -> SqlResult<Self> {
        let column_type = find_column_type(array.data_type());
        Ok(match get_type_family(column_type) {
            _ if array.data_type().is_list() => Self::Array(column_type, None),
            _ if array.logical_null_count() > 0 => Self::Null,
            TypeFamily::Numeric => Self::Numeric(array_value_to_string(array, 0)?),
            TypeFamily::Character => {
                Self::Typed(ColumnType::Text, Value::Text(array_value_to_string(array, 0)?))
            }
            _ => Self::Typed(
                column_type,
                read_value(&cast_array(array, &column_type.to_arrow())?, 0)?,
            ),
        })
    }

    /// Returns the approximate size of the value as a literal in a syntax tree.
    pub(crate) fn measure_literal(&self) -> usize {
        size_of::<datafusion::sql::sqlparser::ast::Expr>()
            + match self {
                Self::Untyped(text) | Self::Numeric(text) | Self::Typed(_, Value::Text(text)) => {
                    text.len()
                }
                Self::Typed(_, Value::Bytes(bytes)) => 2 * bytes.len(),
                Self::Array(_, elements) => {
                    elements.iter().flatten().map(Self::measure_literal).sum()
                }
                _ => 0,
            }
    }

    /// Converts the value for a column of type `target`, as PostgreSQL's assignment cast does.
    pub fn assign_to_type(&self, target: ColumnType, zone: TimeZone) -> SqlResult<Value> {
        let family = get_type_family(target);
        match self {
            Self::Null | Self::Typed(_, Value::Null) => Ok(Value::Null),
            Self::Untyped(text) => parse_text_in_zone(target, text, zone),
            Self::Typed(ColumnType::Char { .. }, Value::Text(text))
                if family == TypeFamily::Character =>
            {
                parse_text(target, text.trim_end_matches(' '))
            }
            Self::Typed(_, Value::Text(text)) => parse_text_in_zone(target, text, zone),
            Self::Numeric(text) => match family {
                TypeFamily::Integer => round_to_integer(text, target),
                TypeFamily::Other => Err(build_mismatch_error("numeric", target)),
                TypeFamily::Character => parse_text(target, &normalize_numeric(text)?),
                // A NUMERIC has no negative zero.
                _ => parse_text(target, text).map(|value| match value {
                    Value::Float(bits) => (f64::from_bits(bits) + 0.0).into(),
                    other => other,
                }),
            },
            Self::Typed(source, value) if *source == target => Ok(value.clone()),
            Self::Typed(source, value) => match (get_type_family(*source), family) {
                (TypeFamily::Integer, TypeFamily::Integer) => check_range(target, value.clone()),
                (TypeFamily::Integer, TypeFamily::Numeric) => {
                    parse_text(target, &format_value(*source, value))
                }
                _ => {
                    let array = build_array(*source, [value])?;
                    read_value(&assign_array_in_zone(&array, target, zone)?, 0)
                }
            },
            Self::Array(_, elements) => match (elements, target) {
                (None, ColumnType::Array(_)) => Ok(Value::Null),
                (Some(elements), ColumnType::Array(element)) => {
                    let assign_element =
                        |value: &Self| value.assign_to_type(element.to_column_type(), zone);
                    build_array_value(element, elements.iter().map(assign_element))
                }
                _ => Err(build_mismatch_error("array", target)),
            },
        }
    }

    /// Returns the value of type `target` that equals this one. Returns `None` if there is none,
    /// if that is not obvious, or if this one is NULL.
    pub(crate) fn convert_exactly(&self, target: ColumnType, zone: TimeZone) -> Option<Value> {
        let is_exact = match (self, get_type_family(target)) {
            // Equal documents or arrays can have different texts.
            _ if target.is_structured()
                || matches!(self, Self::Typed(source, _) if source.is_structured()) =>
            {
                false
            }
            (Self::Untyped(text), TypeFamily::Character) => {
                matches!(target, ColumnType::Char { .. })
                    || !text.ends_with(' ')
                    || target == ColumnType::Text
            }
            (Self::Typed(source, Value::Text(text)), TypeFamily::Character) => {
                match (source, target) {
                    // A CHAR equals every VARCHAR that differs from it only in trailing spaces.
                    (ColumnType::Char { .. }, ColumnType::Varchar { .. }) => false,
                    // The trailing spaces of a TEXT count in a comparison with a CHAR.
                    (ColumnType::Text, ColumnType::Char { .. })
                    | (_, ColumnType::Varchar { .. }) => !text.ends_with(' '),
                    _ => true,
                }
            }
            (Self::Untyped(text) | Self::Numeric(text), TypeFamily::Numeric) => {
                fits_scale(text, get_scale(target))
            }
            (Self::Untyped(_), _) | (Self::Numeric(_), TypeFamily::Float) => true,
            (Self::Numeric(text), TypeFamily::Integer) => fits_scale(text, 0),
            (Self::Typed(source, _), _) if *source == target => true,
            (
                Self::Typed(source, _),
                TypeFamily::Integer | TypeFamily::Numeric | TypeFamily::Float,
            ) => get_type_family(*source) == TypeFamily::Integer && get_scale(target) >= 0,
            _ => false,
        };
        let value = is_exact.then(|| self.assign_to_type(target, zone).ok()).flatten();
        value.filter(|value| *value != Value::Null)
    }

    /// Returns the only value of a key column of type `target` that compares as equal to this one, or
    /// NULL if none does. Returns `None` if only a query can tell.
    pub(crate) fn convert_to_key(&self, target: ColumnType, zone: TimeZone) -> Option<Value> {
        use ColumnType::{Date, Timestamp, TimestampTz};
        if let Some(value) = self.convert_exactly(target, zone) {
            return Some(value);
        }
        let family = get_type_family(target);
        let is_exact_number =
            matches!(family, TypeFamily::Integer | TypeFamily::Numeric) && get_scale(target) >= 0;
        let (source, value) = match self {
            Self::Null => return Some(Value::Null),
            Self::Numeric(text) if is_exact_number => {
                let value =
                    Self::Numeric(normalize_numeric(text).ok()?).convert_exactly(target, zone);
                return Some(value.unwrap_or(Value::Null));
            }
            Self::Untyped(_) | Self::Typed(_, Value::Text(_))
                if family == TypeFamily::Character =>
            {
                let error = self.assign_to_type(target, zone).err()?;
                return (error.state == SqlState::STRING_DATA_RIGHT_TRUNCATION)
                    .then_some(Value::Null);
            }
            Self::Typed(source, value) => (*source, value),
            _ => return None,
        };
        // The comparison converts the key to the type of the argument.
        let narrow_value = || {
            let key = self.assign_to_type(target, zone).ok()?;
            let compared = Self::Typed(target, key.clone()).assign_to_type(source, zone).ok()?;
            Some(if compared == *value { key } else { Value::Null })
        };
        match (source, value, target) {
            (_, Value::Null, _) => (get_type_family(source) == family).then_some(Value::Null),
            (Date, _, Timestamp | TimestampTz) | (Timestamp, _, TimestampTz) => {
                self.assign_to_type(target, zone).ok()
            }
            (Timestamp | TimestampTz, _, Date) => narrow_value(),
            (TimestampTz, &Value::Integer(time), Timestamp) => {
                // After a clock change, a skipped local time means the same instant as a later one.
                let find_offset = |time: i64| match Self::Typed(source, Value::Integer(time))
                    .assign_to_type(target, zone)
                {
                    Ok(Value::Integer(local_time)) => local_time.checked_sub(time),
                    _ => None,
                };
                let earlier_offset = find_offset(time.checked_sub(MICROSECONDS_PER_DAY)?)?;
                narrow_value().filter(|_| find_offset(time) <= Some(earlier_offset))
            }
            (_, &Value::Float(bits), _) if is_exact_number => {
                // Numbers of up to 15 digits are distinct as doubles, whose shortest text they are.
                let number = f64::from_bits(bits) + 0.0;
                let is_distinct = number.abs() < 10_f64.powi(15 - i32::from(get_scale(target)));
                is_distinct
                    .then(|| Self::Numeric(number.to_string()).convert_to_key(target, zone))?
            }
            _ if is_exact_number
                && matches!(get_type_family(source), TypeFamily::Integer | TypeFamily::Numeric) =>
            {
                Self::Numeric(format_value(source, value)).convert_to_key(target, zone)
            }
            _ => None,
        }
    }

    /// Applies an explicit cast to `target`, which must not have a maximum length.
    pub(crate) fn cast_to_type(&self, target: ColumnType, zone: TimeZone) -> SqlResult<Self> {
        let value = match (self, target) {
            (
                Self::Untyped(text) | Self::Numeric(text) | Self::Typed(_, Value::Text(text)),
                ColumnType::UnconstrainedNumeric,
            ) => {
                return Ok(Self::Numeric(text.trim_ascii().to_owned()));
            }
            (Self::Typed(source, value @ Value::Decimal(_)), ColumnType::UnconstrainedNumeric) => {
                return Ok(Self::Numeric(format_value(*source, value)));
            }
            (Self::Typed(ColumnType::Integer, Value::Integer(value)), ColumnType::Boolean) => {
                Value::Boolean(*value != 0)
            }
            (Self::Typed(_, Value::Boolean(value)), ColumnType::Integer) => {
                Value::Integer((*value).into())
            }
            _ => self.assign_to_type(target, zone)?,
        };
        Ok(Self::Typed(target, value))
    }
}

fn round_to_integer(text: &str, target: ColumnType) -> SqlResult<Value> {
    let integer_type = ColumnType::Numeric { precision: MAX_NUMERIC_PRECISION, scale: 0 };
    parse_text(target, &format_value(integer_type, &parse_text(integer_type, text)?))
}

fn get_scale(column_type: ColumnType) -> i8 {
    match column_type {
        ColumnType::Numeric { scale, .. } => scale,
        ColumnType::UnconstrainedNumeric => UNCONSTRAINED_NUMERIC_SCALE,
        _ => 0,
    }
}

/// Returns whether the number `text` needs no rounding at `scale`.
fn fits_scale(text: &str, scale: i8) -> bool {
    if text.contains(['e', 'E']) {
        return normalize_numeric(text).is_ok_and(|plain_text| fits_scale(&plain_text, scale));
    }
    let fraction = text.split_once('.').map_or("", |(_, fraction)| fraction);
    fraction.trim_end_matches('0').len() as i64 <= scale.into()
}

fn build_mismatch_error(source_name: &str, target: ColumnType) -> SqlError {
    let message = format!("a value of type {source_name} cannot be assigned to type {target}");
    SqlError::new(SqlState::DATATYPE_MISMATCH, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    const PRICE: ColumnType = ColumnType::Numeric { precision: 10, scale: 2 };

    #[test]
    fn assignment_rounds_and_comparison_does_not() {
        let argument = Argument::Numeric("1.504".into());
        assert_eq!(argument.assign_to_type(PRICE, TimeZone::UTC), Ok(Value::Decimal(150)));
        assert_eq!(
            argument.assign_to_type(ColumnType::SmallInt, TimeZone::UTC),
            Ok(Value::Integer(2))
        );
        assert_eq!(argument.convert_exactly(PRICE, TimeZone::UTC), None);
        let exact = Argument::Numeric("1.500".into()).convert_exactly(PRICE, TimeZone::UTC);
        assert_eq!(exact, Some(Value::Decimal(150)));
    }
}
