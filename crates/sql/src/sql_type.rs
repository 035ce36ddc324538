//! The mapping between SQL type names, column types and Arrow types.

use arrow::datatypes::DataType;
use datafusion::sql::sqlparser::ast::{self, CharacterLength, ExactNumberInfo, TimezoneInfo};
use rumordb_types::schema::MAX_NUMERIC_PRECISION;
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState};

/// The scale of a NUMERIC result that cannot be exact, such as a quotient.
pub(crate) const ROUNDED_NUMERIC_SCALE: i8 = 44;
/// The type of such a result: 32 digits before the decimal point and 44 after it.
pub(crate) const ROUNDED_NUMERIC: DataType = DataType::Decimal256(76, ROUNDED_NUMERIC_SCALE);

/// The type of the column that `CREATE TABLE AS` creates for such a result.
pub(crate) const QUOTIENT_COLUMN_TYPE: ColumnType =
    ColumnType::Numeric { precision: MAX_NUMERIC_PRECISION, scale: 24 };

const MAX_CHARACTER_LENGTH: u64 = 10_485_760;

/// Returns whether `column_type` stands for a NUMERIC without a declared scale, which never rounds.
pub(crate) fn has_undeclared_scale(column_type: ColumnType) -> bool {
    matches!(column_type, ColumnType::UnconstrainedNumeric | QUOTIENT_COLUMN_TYPE)
}

/// Returns the type of a column that is declared as `sql_type`.
pub fn convert_declared_type(sql_type: &ast::DataType) -> SqlResult<ColumnType> {
    use ast::ArrayElemTypeDef::{Qualified, SquareBracket};
    let ast::DataType::Array(SquareBracket(element, _) | Qualified(element, _)) = sql_type else {
        return convert_sql_type(sql_type);
    };
    let array_type = convert_sql_type(element).ok().and_then(ColumnType::find_array_type);
    array_type.ok_or_else(|| SqlError::unsupported(format_args!("a column of type {sql_type}")))
}

/// Returns the column type that `sql_type` names, which must be no array type.
pub fn convert_sql_type(sql_type: &ast::DataType) -> SqlResult<ColumnType> {
    use ast::DataType as Name;
    Ok(match sql_type {
        Name::Bool | Name::Boolean => ColumnType::Boolean,
        Name::SmallInt(None) | Name::Int2(None) => ColumnType::SmallInt,
        Name::Int(None) | Name::Integer(None) | Name::Int4(None) => ColumnType::Integer,
        Name::BigInt(None) | Name::Int8(None) => ColumnType::BigInt,
        Name::Real | Name::Float4 | Name::Float(ExactNumberInfo::Precision(1..=24)) => {
            ColumnType::Real
        }
        Name::DoublePrecision | Name::Float8 | Name::Float(_) => ColumnType::DoublePrecision,
        Name::Numeric(size) | Name::Decimal(size) | Name::Dec(size) => convert_numeric_size(size)?,
        Name::Text => ColumnType::Text,
        Name::Varchar(length) | Name::CharacterVarying(length) | Name::CharVarying(length) => {
            ColumnType::Varchar { max_length: length.map(convert_length).transpose()? }
        }
        Name::Char(length) | Name::Character(length) => {
            ColumnType::Char { length: length.map_or(Ok(1), convert_length)? }
        }
        Name::Bytea => ColumnType::Bytea,
        Name::JSON => ColumnType::Json,
        Name::JSONB => ColumnType::Jsonb,
        Name::Uuid => ColumnType::Uuid,
        Name::Date => ColumnType::Date,
        Name::Time(None | Some(6), TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => {
            ColumnType::Time
        }
        Name::Timestamp(None | Some(6), TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => {
            ColumnType::Timestamp
        }
        Name::Timestamp(None | Some(6), _) => ColumnType::TimestampTz,
        Name::Interval { fields: None, precision: None | Some(6) } => ColumnType::Interval,
        Name::Custom(name, modifiers)
            if let Some(found) = crate::PgType::find_by_name(name)
                && modifiers.is_empty()
                && !found.is_catalog_type()
                && found.name != "bpchar" =>
        {
            found.column_type
        }
        other => return Err(SqlError::unsupported(format_args!("type {other}"))),
    })
}

/// Returns a time or timestamp type without its precision, and that precision.
pub(crate) fn split_time_precision(sql_type: &ast::DataType) -> (ast::DataType, Option<u64>) {
    match *sql_type {
        ast::DataType::Time(precision, zone) => (ast::DataType::Time(None, zone), precision),
        ast::DataType::Timestamp(precision, zone) => {
            (ast::DataType::Timestamp(None, zone), precision)
        }
        _ => (sql_type.clone(), None),
    }
}

/// Returns the SQL type of a result whose Arrow type is `data_type`. The default is TEXT.
pub fn find_column_type(data_type: &DataType) -> ColumnType {
    match data_type {
        DataType::Boolean => ColumnType::Boolean,
        DataType::Int8 | DataType::UInt8 | DataType::Int16 => ColumnType::SmallInt,
        DataType::UInt16 | DataType::Int32 => ColumnType::Integer,
        DataType::UInt32 | DataType::UInt64 | DataType::Int64 => ColumnType::BigInt,
        DataType::Float16 | DataType::Float32 => ColumnType::Real,
        DataType::Float64 => ColumnType::DoublePrecision,
        _ if *data_type == ColumnType::UnconstrainedNumeric.to_arrow() => {
            ColumnType::UnconstrainedNumeric
        }
        &DataType::Decimal128(precision, scale) => ColumnType::Numeric { precision, scale },
        _ if data_type.is_decimal() => ColumnType::UnconstrainedNumeric,
        DataType::Binary | DataType::LargeBinary | DataType::BinaryView => ColumnType::Bytea,
        DataType::FixedSizeBinary(16) => ColumnType::Uuid,
        DataType::FixedSizeBinary(_) => ColumnType::Bytea,
        DataType::Date32 | DataType::Date64 => ColumnType::Date,
        DataType::Time32(_) | DataType::Time64(_) => ColumnType::Time,
        DataType::Timestamp(_, None) => ColumnType::Timestamp,
        DataType::Timestamp(_, Some(_)) => ColumnType::TimestampTz,
        DataType::Interval(_) | DataType::Duration(_) => ColumnType::Interval,
        DataType::Dictionary(_, value_type) => find_column_type(value_type),
        DataType::RunEndEncoded(_, values) => find_column_type(values.data_type()),
        _ => ColumnType::Text,
    }
}

/// Returns the name of `column_type` without its length or precision, for error messages.
pub(crate) fn format_base_name(column_type: ColumnType) -> String {
    let mut name = column_type.to_string();
    name.truncate(name.find('(').unwrap_or(name.len()));
    name
}

fn convert_numeric_size(size: &ExactNumberInfo) -> SqlResult<ColumnType> {
    let (precision, scale) = match *size {
        ExactNumberInfo::None => return Ok(ColumnType::UnconstrainedNumeric),
        ExactNumberInfo::Precision(precision) => (precision, 0),
        ExactNumberInfo::PrecisionAndScale(precision, scale) => (precision, scale),
    };
    if !(1..=u64::from(MAX_NUMERIC_PRECISION)).contains(&precision)
        || !(0..=precision as i64).contains(&scale)
    {
        let hint = format!(
            "Use a precision from 1 to {MAX_NUMERIC_PRECISION} and a scale from 0 to the precision."
        );
        return Err(
            SqlError::unsupported(format_args!("NUMERIC({precision},{scale})")).with_hint(hint)
        );
    }
    Ok(ColumnType::Numeric { precision: precision as u8, scale: scale as i8 })
}

fn convert_length(length: CharacterLength) -> SqlResult<u32> {
    match length {
        CharacterLength::IntegerLength { length: length @ 1..=MAX_CHARACTER_LENGTH, .. } => {
            Ok(length as u32)
        }
        _ => Err(SqlError::new(
            SqlState::INVALID_PARAMETER_VALUE,
            format!(
                "length {length} of a character type must be between 1 and {MAX_CHARACTER_LENGTH}"
            ),
        )),
    }
}
