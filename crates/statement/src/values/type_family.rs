//! The families of the column types.

use rumordb_types::ColumnType;

/// The families of types whose values share a representation.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TypeFamily {
    /// `SMALLINT`, `INTEGER` and `BIGINT`.
    Integer,
    /// `NUMERIC`, with or without a precision.
    Numeric,
    /// `REAL` and `DOUBLE PRECISION`.
    Float,
    /// `TEXT`, `VARCHAR` and `CHAR`.
    Character,
    /// Any other type.
    Other,
}

/// Returns the family of `column_type`.
pub fn get_type_family(column_type: ColumnType) -> TypeFamily {
    use ColumnType::*;
    match column_type {
        SmallInt | Integer | BigInt => TypeFamily::Integer,
        Numeric { .. } | UnconstrainedNumeric => TypeFamily::Numeric,
        Real | DoublePrecision => TypeFamily::Float,
        Text | Varchar { .. } | Char { .. } => TypeFamily::Character,
        _ => TypeFamily::Other,
    }
}
