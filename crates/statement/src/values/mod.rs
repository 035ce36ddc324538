//! The values of statements: arguments, the types of parameters, and rows.

mod argument;
mod parameter;
mod row;
mod type_family;

pub use argument::Argument;
pub use parameter::ParameterType;
pub use row::*;
pub use rumordb_sql::format_value;
pub use rumordb_transaction::{Row, check_column_value, read_rows};
use rumordb_types::SqlError;
pub use type_family::{TypeFamily, get_type_family};

/// Returns `error` with `location`, which says where its cause is, appended to its message.
pub fn add_location(error: SqlError, location: impl std::fmt::Display) -> SqlError {
    SqlError { message: format!("{error} ({location})"), ..error }
}
