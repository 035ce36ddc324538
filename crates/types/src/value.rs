//! Single values, for the row-at-a-time paths.

use serde::{Deserialize, Serialize};

/// One value of a column. The column's [`crate::ColumnType`] gives its meaning.
///
/// Equality and order are those of the representation, which is what replicas must agree on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Value {
    /// SQL NULL.
    Null,
    /// A BOOLEAN.
    Boolean(bool),
    /// An integer, a DATE in days since 1970, a TIME in microseconds, or a timestamp in
    /// microseconds since 1970.
    Integer(i64),
    /// The bits of a DOUBLE PRECISION, or of a REAL widened to one.
    Float(u64),
    /// A NUMERIC multiplied by ten to the power of its column's scale.
    Decimal(i128),
    /// A TEXT, a VARCHAR, a CHAR without its trailing spaces, a JSON, or a JSONB or an array as PostgreSQL prints it in UTC.
    Text(String),
    /// A BYTEA.
    Bytes(Vec<u8>),
    /// A UUID.
    Uuid([u8; 16]),
    /// An INTERVAL.
    Interval {
        /// Calendar months.
        months: i32,
        /// Calendar days.
        days: i32,
        /// The time part, a whole number of microseconds.
        nanoseconds: i64,
    },
}

impl From<f64> for Value {
    fn from(value: f64) -> Self {
        // Arrow compares the bits of NaNs, and orders one with a sign below all numbers.
        Self::Float(if value.is_nan() { f64::NAN } else { value }.to_bits())
    }
}
