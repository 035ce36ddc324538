//! Errors that reach a client.

use std::fmt;

use arrow::error::ArrowError;
use serde::{Deserialize, Serialize};

/// The result of an operation that a client waits for.
pub type SqlResult<T> = Result<T, SqlError>;

/// A five-character PostgreSQL error code.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SqlState(pub [u8; 5]);

macro_rules! define_sql_states {
    ($($name:ident = $code:literal,)*) => {
        #[expect(missing_docs, reason = "the names are PostgreSQL's condition names")]
        impl SqlState {
            $(pub const $name: Self = Self(*$code);)*
        }
    };
}

define_sql_states! {
    SUCCESSFUL_COMPLETION = b"00000",
    WARNING = b"01000",
    CONNECTION_FAILURE = b"08006",
    PROTOCOL_VIOLATION = b"08P01",
    FEATURE_NOT_SUPPORTED = b"0A000",
    CARDINALITY_VIOLATION = b"21000",
    DATA_EXCEPTION = b"22000",
    STRING_DATA_RIGHT_TRUNCATION = b"22001",
    NUMERIC_VALUE_OUT_OF_RANGE = b"22003",
    INVALID_DATETIME_FORMAT = b"22007",
    DATETIME_FIELD_OVERFLOW = b"22008",
    DIVISION_BY_ZERO = b"22012",
    INVALID_REGULAR_EXPRESSION = b"2201B",
    CHARACTER_NOT_IN_REPERTOIRE = b"22021",
    INVALID_PARAMETER_VALUE = b"22023",
    INVALID_TEXT_REPRESENTATION = b"22P02",
    INVALID_BINARY_REPRESENTATION = b"22P03",
    BAD_COPY_FILE_FORMAT = b"22P04",
    NOT_NULL_VIOLATION = b"23502",
    CHECK_VIOLATION = b"23514",
    ACTIVE_SQL_TRANSACTION = b"25001",
    READ_ONLY_SQL_TRANSACTION = b"25006",
    NO_ACTIVE_SQL_TRANSACTION = b"25P01",
    IN_FAILED_SQL_TRANSACTION = b"25P02",
    IDLE_IN_TRANSACTION_SESSION_TIMEOUT = b"25P03",
    INVALID_SQL_STATEMENT_NAME = b"26000",
    INVALID_AUTHORIZATION_SPECIFICATION = b"28000",
    INVALID_PASSWORD = b"28P01",
    DEPENDENT_OBJECTS_STILL_EXIST = b"2BP01",
    INVALID_CURSOR_NAME = b"34000",
    INVALID_SAVEPOINT_SPECIFICATION = b"3B001",
    INVALID_CATALOG_NAME = b"3D000",
    INVALID_SCHEMA_NAME = b"3F000",
    SERIALIZATION_FAILURE = b"40001",
    STATEMENT_COMPLETION_UNKNOWN = b"40003",
    INSUFFICIENT_PRIVILEGE = b"42501",
    SYNTAX_ERROR = b"42601",
    DUPLICATE_COLUMN = b"42701",
    AMBIGUOUS_COLUMN = b"42702",
    UNDEFINED_COLUMN = b"42703",
    UNDEFINED_OBJECT = b"42704",
    DUPLICATE_OBJECT = b"42710",
    GROUPING_ERROR = b"42803",
    DATATYPE_MISMATCH = b"42804",
    WRONG_OBJECT_TYPE = b"42809",
    CANNOT_COERCE = b"42846",
    UNDEFINED_FUNCTION = b"42883",
    RESERVED_NAME = b"42939",
    UNDEFINED_TABLE = b"42P01",
    UNDEFINED_PARAMETER = b"42P02",
    DUPLICATE_CURSOR = b"42P03",
    DUPLICATE_PREPARED_STATEMENT = b"42P05",
    DUPLICATE_SCHEMA = b"42P06",
    DUPLICATE_TABLE = b"42P07",
    INVALID_COLUMN_REFERENCE = b"42P10",
    INVALID_TABLE_DEFINITION = b"42P16",
    INVALID_OBJECT_DEFINITION = b"42P17",
    DISK_FULL = b"53100",
    OUT_OF_MEMORY = b"53200",
    TOO_MANY_CONNECTIONS = b"53300",
    PROGRAM_LIMIT_EXCEEDED = b"54000",
    STATEMENT_TOO_COMPLEX = b"54001",
    TOO_MANY_COLUMNS = b"54011",
    OBJECT_IN_USE = b"55006",
    CANT_CHANGE_RUNTIME_PARAM = b"55P02",
    QUERY_CANCELED = b"57014",
    ADMIN_SHUTDOWN = b"57P01",
    CANNOT_CONNECT_NOW = b"57P03",
    OBJECT_NOT_IN_PREREQUISITE_STATE = b"55000",
    IO_ERROR = b"58030",
    DATA_UNAVAILABLE = b"58R01",
    SNAPSHOT_TOO_OLD = b"72000",
    INTERNAL_ERROR = b"XX000",
    DATA_CORRUPTED = b"XX001",
}

impl fmt::Display for SqlState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.0.escape_ascii())
    }
}

impl fmt::Debug for SqlState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// An error with its SQLSTATE. It crosses the network unchanged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct SqlError {
    /// The class of the error.
    pub state: SqlState,
    /// What failed, with the names and values involved.
    pub message: String,
    /// What the user can do about it.
    pub hint: Option<String>,
    /// Why another attempt of the statement may succeed. An error that reports this one as its cause
    /// keeps it.
    pub retry_reason: Option<RetryReason>,
}

/// Why a statement that has failed may succeed if its node starts it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RetryReason {
    /// It was planned on another catalog than that of the cut which it reads.
    OutdatedPlan,
    /// It uses a name that DDL at another node may have defined.
    UnknownName,
    /// Queries whose results no client reads may hold the memory that it lacks.
    OutOfMemory,
    /// Its cut lacks an expiry or an erasure, whose rows a replica has discarded.
    DiscardedRows,
    /// Its cut lacks a `DROP TABLE` or a `TRUNCATE`, whose rows a replica has discarded.
    DiscardedTable,
    /// A task that writes its rows has failed, so all of them must be written again.
    InterruptedWrite,
    /// Its writes do not fit in one commit.
    LargeWrite,
}

impl SqlError {
    /// Returns an error without a hint.
    pub fn new(state: SqlState, message: impl Into<String>) -> Self {
        Self { state, message: message.into(), hint: None, retry_reason: None }
    }

    /// Returns the error for a violated internal invariant. Invalid input must not cause one.
    pub fn internal(message: impl Into<String>) -> Self {
        Self::new(SqlState::INTERNAL_ERROR, message)
    }

    /// Returns the error that refuses `feature`.
    pub fn unsupported(feature: impl fmt::Display) -> Self {
        Self::new(SqlState::FEATURE_NOT_SUPPORTED, format!("{feature} is not supported"))
    }

    /// Returns this error with `hint`.
    pub fn with_hint(self, hint: impl Into<String>) -> Self {
        Self { hint: Some(hint.into()), ..self }
    }

    /// Sets [`Self::retry_reason`].
    pub fn with_retry_reason(self, reason: impl Into<Option<RetryReason>>) -> Self {
        Self { retry_reason: reason.into(), ..self }
    }
}

/// Returns the error for the damaged bytes that `description` names.
pub fn build_corruption_error(description: &str, cause: impl fmt::Display) -> SqlError {
    SqlError::new(SqlState::DATA_CORRUPTED, format!("{description} is corrupt: {cause}"))
}

impl From<ArrowError> for SqlError {
    fn from(error: ArrowError) -> Self {
        let state = match &error {
            ArrowError::DivideByZero => {
                return Self::new(SqlState::DIVISION_BY_ZERO, "division by zero");
            }
            ArrowError::ArithmeticOverflow(_) => SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
            ArrowError::CastError(_) | ArrowError::ParseError(_) => {
                SqlState::INVALID_TEXT_REPRESENTATION
            }
            ArrowError::OffsetOverflowError(_) => SqlState::PROGRAM_LIMIT_EXCEEDED,
            ArrowError::NotYetImplemented(_) => SqlState::FEATURE_NOT_SUPPORTED,
            ArrowError::MemoryError(_) => SqlState::OUT_OF_MEMORY,
            _ => SqlState::INTERNAL_ERROR,
        };
        Self::new(state, error.to_string())
    }
}

impl From<std::io::Error> for SqlError {
    fn from(error: std::io::Error) -> Self {
        let state = match error.kind() {
            std::io::ErrorKind::StorageFull | std::io::ErrorKind::QuotaExceeded => {
                SqlState::DISK_FULL
            }
            std::io::ErrorKind::InvalidData => SqlState::DATA_CORRUPTED,
            _ => SqlState::IO_ERROR,
        };
        Self::new(state, error.to_string())
    }
}
