//! The types of a prepared statement's parameters.

use rumordb_sql::PgType;
use rumordb_types::{ColumnType, SqlError, SqlResult, Value};

use super::Argument;

/// The OIDs with which a client leaves the type of a parameter to the server.
const UNSPECIFIED_OIDS: [u32; 2] = [0, 705];

/// The type of one parameter.
#[derive(Clone, Debug)]
pub struct ParameterType {
    /// The type of the value, or of its elements. A length or a precision is ignored.
    pub column_type: ColumnType,
    /// Whether the value is a one-dimensional array.
    pub is_array: bool,
    /// The OID that describes the parameter to the client.
    pub oid: u32,
    /// Whether a string has this type. Otherwise it takes the type of its context, as a literal does.
    pub has_typed_strings: bool,
    /// The column that the value is assigned to or compared with, for error messages.
    pub column_name: Option<String>,
}

impl ParameterType {
    /// Returns the type of a value of `column_type`.
    pub fn from_column_type(column_type: ColumnType) -> Self {
        let oid = PgType::get_column_oid(column_type);
        let (column_type, is_array) = match column_type {
            ColumnType::Array(element) => (element.to_column_type(), true),
            other => (other, false),
        };
        Self { column_type, is_array, oid, has_typed_strings: false, column_name: None }
    }

    /// Returns the type with `oid`, unless that leaves it unspecified.
    pub(crate) fn from_oid(oid: u32, is_declared: bool) -> SqlResult<Option<Self>> {
        if UNSPECIFIED_OIDS.contains(&oid) {
            return Ok(None);
        }
        let found = PgType::find_by_oid(oid).filter(|(found, _)| !found.is_vector());
        let (&PgType { column_type, .. }, is_array) = found.ok_or_else(|| {
            SqlError::unsupported(format_args!("the parameter type with OID {oid}"))
        })?;
        // Inference does not tell an array of VARCHAR from one of TEXT.
        let has_typed_strings = is_declared || !is_array;
        Ok(Some(Self { column_type, is_array, oid, has_typed_strings, column_name: None }))
    }

    /// Returns the NULL of this type.
    pub fn build_null(&self) -> Argument {
        match self.is_array {
            true => Argument::Array(self.column_type, None),
            false => Argument::Typed(self.column_type, Value::Null),
        }
    }
}
