//! Parameters of prepared statements.
//!
//! A bound parameter becomes a typed literal in the syntax tree, never in SQL text. The planner
//! then sees its value, and a NUMERIC keeps its own scale.

use datafusion::sql::sqlparser::ast::{
    ArrayElemTypeDef, CastKind, DataType, ExactNumberInfo, Expr, Ident, TimezoneInfo, Value,
};
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState};

/// The protocol counts parameters in 16 bits.
const MAX_PARAMETER_COUNT: usize = u16::MAX as usize;

/// The value of one parameter.
#[derive(Clone, Debug)]
pub struct Parameter {
    /// Its type. A length or a precision is ignored.
    pub column_type: ColumnType,
    /// Its text form, or `None` for NULL.
    pub text: Option<String>,
}

impl Parameter {
    /// Returns the cast of its text to its type.
    pub fn into_literal(self) -> Expr {
        let literal = Expr::value(self.text.map_or(Value::Null, Value::SingleQuotedString));
        let type_name = match self.column_type {
            ColumnType::Char { .. } => build_bpchar_name(),
            other => build_type_name(other),
        };
        build_cast(literal, type_name)
    }
}

/// Returns `n - 1` if `expression` is the parameter `$n`.
pub(crate) fn find_parameter_index(expression: &Expr) -> Option<SqlResult<usize>> {
    let Expr::Value(literal) = expression else { return None };
    let Value::Placeholder(name) = &literal.value else { return None };
    let number = name.strip_prefix('$').and_then(|digits| digits.parse::<usize>().ok());
    let index =
        number.filter(|number| (1..=MAX_PARAMETER_COUNT).contains(number)).map(|number| number - 1);
    Some(index.ok_or_else(|| build_undefined_error(expression)))
}

pub(crate) fn build_undefined_error(parameter: &Expr) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_PARAMETER, format!("there is no parameter {parameter}"))
}

/// Returns a cast of `array`, which is `ARRAY[...]` or NULL, to the arrays of `element_type`.
pub fn build_array_cast(array: Expr, element_type: ColumnType) -> Expr {
    let element = ArrayElemTypeDef::SquareBracket(build_type_name(element_type).into(), None);
    build_cast(array, DataType::Array(element))
}

/// Returns a cast of the literal `array` to the arrays of CHAR without a length.
pub fn build_bpchar_array_cast(array: Expr) -> Expr {
    build_cast(
        array,
        DataType::Array(ArrayElemTypeDef::SquareBracket(build_bpchar_name().into(), None)),
    )
}

fn build_bpchar_name() -> DataType {
    DataType::Custom(vec![Ident::new("bpchar")].into(), Vec::new())
}

fn build_cast(operand: Expr, data_type: DataType) -> Expr {
    Expr::Cast { kind: CastKind::Cast, expr: operand.into(), data_type, format: None }
}

fn build_type_name(column_type: ColumnType) -> DataType {
    match column_type {
        ColumnType::Boolean => DataType::Boolean,
        ColumnType::SmallInt => DataType::SmallInt(None),
        ColumnType::Integer => DataType::Integer(None),
        ColumnType::BigInt => DataType::BigInt(None),
        ColumnType::Real => DataType::Real,
        ColumnType::DoublePrecision => DataType::DoublePrecision,
        ColumnType::Numeric { .. } | ColumnType::UnconstrainedNumeric => {
            DataType::Numeric(ExactNumberInfo::None)
        }
        ColumnType::Text => DataType::Text,
        ColumnType::Varchar { .. } | ColumnType::Char { .. } => DataType::Varchar(None),
        ColumnType::Bytea => DataType::Bytea,
        ColumnType::Array(element) => {
            let element = build_type_name(element.to_column_type());
            DataType::Array(ArrayElemTypeDef::SquareBracket(element.into(), None))
        }
        ColumnType::Json => DataType::JSON,
        ColumnType::Jsonb => DataType::JSONB,
        ColumnType::Uuid => DataType::Uuid,
        ColumnType::Date => DataType::Date,
        ColumnType::Time => DataType::Time(None, TimezoneInfo::None),
        ColumnType::Timestamp => DataType::Timestamp(None, TimezoneInfo::None),
        ColumnType::TimestampTz => DataType::Timestamp(None, TimezoneInfo::Tz),
        ColumnType::Interval => DataType::Interval { fields: None, precision: None },
    }
}
