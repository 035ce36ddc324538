//! The text and binary encodings of parameters and result rows.

mod binary;
mod catalog_types;
mod encoder;
mod numeric;
mod parameter;

pub use binary::decode_binary;
pub use encoder::{EncodedRows, RowEncoder};
pub use parameter::ArgumentDecoder;
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState};

/// The error of a prepared statement whose result columns DDL has changed.
pub const CHANGED_RESULT_TYPE_MESSAGE: &str = "cached plan must not change result type";

/// The encoding of a parameter or a result column.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Text,
    Binary,
}

impl Format {
    /// Returns the format of each of `value_count` values. No code means text, and one applies to all.
    pub fn expand_codes(codes: &[i16], value_count: usize) -> SqlResult<Vec<Self>> {
        let build_error = |message| SqlError::new(SqlState::PROTOCOL_VIOLATION, message);
        let convert_code = |code: &i16| match code {
            0 => Ok(Self::Text),
            1 => Ok(Self::Binary),
            _ => Err(build_error(format!("unsupported format code: {code}"))),
        };
        match codes {
            [] => Ok(vec![Self::Text; value_count]),
            [code] => Ok(vec![convert_code(code)?; value_count]),
            _ if codes.len() == value_count => codes.iter().map(convert_code).collect(),
            _ => Err(build_error(format!(
                "bind message has {} format codes for {value_count} values",
                codes.len()
            ))),
        }
    }
}

/// Returns `bytes` as a string, or PostgreSQL's error for invalid UTF-8.
pub fn decode_utf8(bytes: &[u8]) -> SqlResult<&str> {
    std::str::from_utf8(bytes).map_err(|error| build_encoding_error(bytes[error.valid_up_to()]))
}

/// Returns the error for a sequence that starts with `byte` and is not UTF-8.
pub fn build_encoding_error(byte: u8) -> SqlError {
    let message = format!("invalid byte sequence for encoding \"UTF8\": {byte:#04x}");
    SqlError::new(SqlState::CHARACTER_NOT_IN_REPERTOIRE, message)
}

/// Returns the length or the precision of `column_type` as `atttypmod` encodes it.
pub fn get_type_modifier(column_type: ColumnType) -> i32 {
    const HEADER_SIZE: i32 = 4;
    match column_type {
        ColumnType::Numeric { precision, scale } => {
            (i32::from(precision) << 16 | i32::from(scale) & 0x7ff) + HEADER_SIZE
        }
        ColumnType::Varchar { max_length: Some(length) } | ColumnType::Char { length } => {
            length as i32 + HEADER_SIZE
        }
        _ => -1,
    }
}
