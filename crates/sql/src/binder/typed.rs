//! Expressions with their SQL types.

use std::fmt;

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Expr;
use rumordb_types::ColumnType;

use crate::sql_type::{ROUNDED_NUMERIC, format_base_name, has_undeclared_scale};
use crate::{PgType, find_column_type};

/// The type of an expression.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SqlType {
    /// A string literal, NULL or a parameter, which takes its type from its context.
    Unknown,
    Scalar(ColumnType),
    /// A computed NUMERIC. Unless `is_uniform`, PostgreSQL can show a value with a lower scale.
    Numeric {
        precision: u8,
        scale: i8,
        is_uniform: bool,
    },
    /// A CHAR without a length. Unlike those of a `CHAR(n)`, its values hold their padding.
    PaddedText,
    /// A NUMERIC that is held as [`ROUNDED_NUMERIC`].
    RoundedNumeric,
    Array(ColumnType),
    /// The catalog type, or the array of one, with this OID.
    Catalog(u32),
    /// The array type with this OID, for values with the lower bound 0, which come from a vector.
    ZeroBasedArray(u32),
    /// The array type with this OID, for values whose lower bound is 0 or 1.
    MixedBoundArray(u32),
}

pub(super) const BOOLEAN: SqlType = SqlType::Scalar(ColumnType::Boolean);
pub(super) const INTEGER: SqlType = SqlType::Scalar(ColumnType::Integer);
pub(super) const BIGINT: SqlType = SqlType::Scalar(ColumnType::BigInt);
pub(super) const DOUBLE_PRECISION: SqlType = SqlType::Scalar(ColumnType::DoublePrecision);
pub(super) const JSON: SqlType = SqlType::Scalar(ColumnType::Json);
pub(super) const JSONB: SqlType = SqlType::Scalar(ColumnType::Jsonb);
pub(super) const TEXT: SqlType = SqlType::Scalar(ColumnType::Text);
pub(super) const TIMESTAMP: SqlType = SqlType::Scalar(ColumnType::Timestamp);
pub(super) const TIMESTAMP_TZ: SqlType = SqlType::Scalar(ColumnType::TimestampTz);
pub(super) const INTERVAL: SqlType = SqlType::Scalar(ColumnType::Interval);

impl SqlType {
    pub(super) fn from_arrow(data_type: &DataType) -> Self {
        match data_type {
            DataType::Decimal256(..) => Self::RoundedNumeric,
            &DataType::Decimal128(precision, scale) => {
                let is_uniform = !has_undeclared_scale(find_column_type(data_type));
                Self::Numeric { precision, scale, is_uniform }
            }
            DataType::List(element) => Self::Array(find_column_type(element.data_type())),
            _ => Self::Scalar(find_column_type(data_type)),
        }
    }

    pub(super) fn from_oid(oid: u32) -> Self {
        match PgType::find_by_oid(oid) {
            Some((found, _)) if found.is_catalog_type() => Self::Catalog(oid),
            _ => Self::Catalog(oid).to_base_type(),
        }
    }

    pub(super) fn to_oid(self) -> u32 {
        match self {
            Self::Catalog(oid) | Self::ZeroBasedArray(oid) | Self::MixedBoundArray(oid) => oid,
            Self::PaddedText => Self::Scalar(ColumnType::Char { length: 1 }).to_oid(),
            Self::Array(element_type) => PgType::from_column_type(element_type).array_oid,
            _ => PgType::from_column_type(self.to_column_type()).oid,
        }
    }

    /// Returns the type that holds the values of a catalog type, or else this type.
    pub(super) fn to_base_type(self) -> Self {
        let (Self::Catalog(oid) | Self::ZeroBasedArray(oid) | Self::MixedBoundArray(oid)) = self
        else {
            return self;
        };
        let Some((found, is_array)) = PgType::find_by_oid(oid) else { return TEXT };
        let column_type = match found.column_type {
            // An OID does not tell the length.
            ColumnType::Char { .. } => ColumnType::Varchar { max_length: None },
            other => other,
        };
        if is_array || found.is_vector() {
            Self::Array(column_type)
        } else {
            Self::Scalar(column_type)
        }
    }

    pub(super) fn find_element_type(self) -> Option<Self> {
        match (self, self.to_base_type()) {
            (Self::ZeroBasedArray(oid) | Self::MixedBoundArray(oid), _) => {
                Self::from_oid(oid).find_element_type()
            }
            (Self::Catalog(oid), _) if let Some((found, true)) = PgType::find_by_oid(oid) => {
                Some(Self::Catalog(found.oid))
            }
            (Self::Catalog(oid), _)
                if let Some(element) =
                    PgType::find_by_oid(oid).and_then(|found| found.0.find_vector_element()) =>
            {
                Some(Self::from_oid(element.oid))
            }
            (_, Self::Array(element_type)) => {
                Some(Self::Scalar(element_type).to_numeric_type(false))
            }
            _ => None,
        }
    }

    /// Returns the lower bound, or `None` if it depends on the value.
    pub(super) fn get_first_subscript(self) -> Option<i32> {
        let is_vector = PgType::find_by_oid(self.to_oid()).is_some_and(|found| found.0.is_vector());
        match self {
            Self::MixedBoundArray(_) => None,
            Self::ZeroBasedArray(_) => Some(0),
            _ => Some((!is_vector).into()),
        }
    }

    pub(super) fn to_arrow(self) -> DataType {
        match self {
            Self::Catalog(_) | Self::ZeroBasedArray(_) | Self::MixedBoundArray(_) => {
                self.to_base_type().to_arrow()
            }
            Self::Unknown | Self::PaddedText => DataType::Utf8,
            Self::Numeric { precision, scale, .. } => DataType::Decimal128(precision, scale),
            Self::Scalar(column_type) => column_type.to_arrow(),
            Self::RoundedNumeric => ROUNDED_NUMERIC,
            Self::Array(element_type) => DataType::new_list(element_type.to_arrow(), true),
        }
    }

    /// Returns the type that a client is told.
    pub(super) fn to_column_type(self) -> ColumnType {
        match self {
            Self::Unknown | Self::PaddedText | Self::Array(_) => ColumnType::Text,
            Self::Numeric { .. } => find_column_type(&self.to_arrow()),
            Self::Scalar(column_type) => column_type,
            Self::Catalog(_) | Self::ZeroBasedArray(_) | Self::MixedBoundArray(_) => {
                self.to_base_type().to_column_type()
            }
            Self::RoundedNumeric => ColumnType::UnconstrainedNumeric,
        }
    }

    pub(super) fn is_character(self) -> bool {
        self.to_arrow().is_string() && !self.is_json()
    }

    /// Returns whether this is `json` or `jsonb`.
    pub(super) fn is_json(self) -> bool {
        matches!(self, JSON | JSONB)
    }

    /// Returns whether this is CHAR, with or without a length.
    pub(super) fn is_blank_padded(self) -> bool {
        matches!(self, Self::Scalar(ColumnType::Char { .. }) | Self::PaddedText)
    }

    /// Returns whether equal values can differ in Arrow, so that operators must compare their keys.
    pub(super) fn needs_comparison_key(self) -> bool {
        matches!(self, INTERVAL | Self::PaddedText | Self::Array(ColumnType::Interval))
            || self.is_json()
    }

    /// Returns whether a grouping must keep a value of each group beside its key. It reads -0 as 0.
    pub(super) fn needs_group_key(self) -> bool {
        self.needs_comparison_key() || self.is_float_array()
    }

    /// Returns whether this is an array of REAL or DOUBLE PRECISION.
    pub(super) fn is_float_array(self) -> bool {
        matches!(self, Self::Array(ColumnType::Real | ColumnType::DoublePrecision))
    }

    /// Returns whether this is a NUMERIC whose values have scales of their own in PostgreSQL.
    pub(super) fn has_variable_scale(self) -> bool {
        match self {
            Self::Numeric { is_uniform, .. } => !is_uniform,
            Self::Scalar(column_type) => has_undeclared_scale(column_type),
            _ => self == Self::RoundedNumeric,
        }
    }

    /// Returns the type of a value that a function computes from one of this type. As in PostgreSQL,
    /// it lacks the declared scale of a NUMERIC and the length of a VARCHAR.
    pub(super) fn to_computed_type(self) -> Self {
        match self {
            Self::Scalar(ColumnType::Varchar { .. }) => {
                Self::Scalar(ColumnType::Varchar { max_length: None })
            }
            _ => self.to_numeric_type(!self.has_variable_scale()),
        }
    }

    /// Returns the computed NUMERIC with the same Arrow type, or else this type.
    pub(super) fn to_numeric_type(self, is_uniform: bool) -> Self {
        match self.to_arrow() {
            DataType::Decimal128(precision, scale) => {
                Self::Numeric { precision, scale, is_uniform: is_uniform || scale == 0 }
            }
            _ => self,
        }
    }

    /// Returns whether this is an integer type or NUMERIC.
    pub(super) fn is_exact_number(self) -> bool {
        self.to_arrow().is_integer() || self.to_arrow().is_decimal()
    }
}

impl fmt::Display for SqlType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Unknown => formatter.write_str("unknown"),
            Self::PaddedText => formatter.write_str("character"),
            Self::Catalog(oid) if let Some((found, is_array)) = PgType::find_by_oid(oid) => {
                write!(formatter, "{}{}", found.format_name(), if is_array { "[]" } else { "" })
            }
            Self::ZeroBasedArray(oid) | Self::MixedBoundArray(oid) => {
                Self::from_oid(oid).fmt(formatter)
            }
            Self::Array(element_type) => write!(formatter, "{}[]", format_base_name(element_type)),
            _ => formatter.write_str(&format_base_name(self.to_column_type())),
        }
    }
}

/// An expression whose Arrow type is that of its SQL type.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Typed {
    pub(super) expression: Expr,
    pub(super) sql_type: SqlType,
    /// If the type has a variable scale: the INTEGER scale of each value, where that is known.
    pub(super) display_scale: Option<Box<Expr>>,
    /// Whether `display_scale` is derived from an operand whose scale is unknown.
    pub(super) is_scale_estimated: bool,
}

impl Typed {
    pub(super) fn new(expression: Expr, sql_type: SqlType) -> Self {
        Self { expression, sql_type, display_scale: None, is_scale_estimated: false }
    }

    pub(super) fn from_scalar(value: impl Into<ScalarValue>) -> Self {
        let value = value.into();
        let sql_type = SqlType::from_arrow(&value.data_type());
        Self::new(Expr::Literal(value, None), sql_type)
    }

    /// Returns a string literal, or NULL, without a type.
    pub(super) fn from_untyped(text: Option<String>) -> Self {
        Self::new(Expr::Literal(ScalarValue::Utf8(text), None), SqlType::Unknown)
    }

    /// Returns the value of a character literal other than NULL.
    pub(super) fn as_text_literal(&self) -> Option<&str> {
        self.expression.as_literal()?.try_as_str()?
    }

    /// Returns an expression of the same type.
    pub(super) fn map_expression(self, map: impl FnOnce(Expr) -> Expr) -> Self {
        Self { expression: map(self.expression), ..self }
    }
}
