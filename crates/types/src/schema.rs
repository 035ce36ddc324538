//! Table definitions.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, IntervalUnit, Schema, SchemaRef, TimeUnit};
use serde::{Deserialize, Serialize};

use crate::{ColumnId, TableId, Value};

/// The highest precision of a stored NUMERIC.
pub const MAX_NUMERIC_PRECISION: u8 = 38;
/// The scale at which a NUMERIC without a declared precision is stored.
pub const UNCONSTRAINED_NUMERIC_SCALE: i8 = 16;

/// The SQL type of a column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants are PostgreSQL's types of the same names")]
pub enum ColumnType {
    Boolean,
    SmallInt,
    Integer,
    BigInt,
    Real,
    DoublePrecision,
    Numeric { precision: u8, scale: i8 },
    UnconstrainedNumeric,
    Text,
    Varchar { max_length: Option<u32> },
    Char { length: u32 },
    Bytea,
    Uuid,
    Date,
    Time,
    Timestamp,
    TimestampTz,
    Interval,
    Json,
    Jsonb,
    Array(ElementType),
}

/// The type of the elements of an array column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants are the column types of the same names")]
pub enum ElementType {
    Boolean,
    SmallInt,
    Integer,
    BigInt,
    Real,
    DoublePrecision,
    Text,
    Varchar,
    Bytea,
    Uuid,
    Date,
    Time,
    Timestamp,
    TimestampTz,
}

impl ElementType {
    const COLUMN_TYPES: [(Self, ColumnType); 14] = [
        (Self::Boolean, ColumnType::Boolean),
        (Self::SmallInt, ColumnType::SmallInt),
        (Self::Integer, ColumnType::Integer),
        (Self::BigInt, ColumnType::BigInt),
        (Self::Real, ColumnType::Real),
        (Self::DoublePrecision, ColumnType::DoublePrecision),
        (Self::Text, ColumnType::Text),
        (Self::Varchar, ColumnType::Varchar { max_length: None }),
        (Self::Bytea, ColumnType::Bytea),
        (Self::Uuid, ColumnType::Uuid),
        (Self::Date, ColumnType::Date),
        (Self::Time, ColumnType::Time),
        (Self::Timestamp, ColumnType::Timestamp),
        (Self::TimestampTz, ColumnType::TimestampTz),
    ];

    /// Returns the type of one element.
    pub fn to_column_type(self) -> ColumnType {
        Self::COLUMN_TYPES[self as usize].1
    }
}

impl ColumnType {
    /// Returns whether this is `json` or `jsonb`. Their values are valid JSON texts.
    pub fn is_json(self) -> bool {
        matches!(self, Self::Json | Self::Jsonb)
    }

    /// Returns whether this is a JSON or an array type. Its values are stored as texts, but are no strings.
    pub fn is_structured(self) -> bool {
        self.is_json() || matches!(self, Self::Array(_))
    }

    /// Returns the type of a column that holds arrays of this type, if there is one.
    pub fn find_array_type(self) -> Option<Self> {
        let mut types = ElementType::COLUMN_TYPES.into_iter();
        types.find(|known| known.1 == self).map(|(element, _)| Self::Array(element))
    }

    /// Returns the Arrow type that holds values of this type in blocks, scans and results.
    pub fn to_arrow(self) -> DataType {
        match self {
            Self::Boolean => DataType::Boolean,
            Self::SmallInt => DataType::Int16,
            Self::Integer => DataType::Int32,
            Self::BigInt => DataType::Int64,
            Self::Real => DataType::Float32,
            Self::DoublePrecision => DataType::Float64,
            Self::Numeric { precision, scale } => DataType::Decimal128(precision, scale),
            Self::UnconstrainedNumeric => {
                DataType::Decimal128(MAX_NUMERIC_PRECISION, UNCONSTRAINED_NUMERIC_SCALE)
            }
            Self::Text
            | Self::Varchar { .. }
            | Self::Char { .. }
            | Self::Json
            | Self::Jsonb
            | Self::Array(_) => DataType::Utf8,
            Self::Bytea => DataType::Binary,
            Self::Uuid => DataType::FixedSizeBinary(16),
            Self::Date => DataType::Date32,
            Self::Time => DataType::Time64(TimeUnit::Microsecond),
            Self::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
            Self::TimestampTz => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
            Self::Interval => DataType::Interval(IntervalUnit::MonthDayNano),
        }
    }
}

/// Writes the name that PostgreSQL's `format_type` returns.
impl fmt::Display for ColumnType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Numeric { precision, scale } => {
                return write!(formatter, "numeric({precision},{scale})");
            }
            Self::Varchar { max_length: Some(length) } => {
                return write!(formatter, "character varying({length})");
            }
            Self::Char { length } => return write!(formatter, "character({length})"),
            Self::Array(element) => return write!(formatter, "{}[]", element.to_column_type()),
            Self::Boolean => "boolean",
            Self::SmallInt => "smallint",
            Self::Integer => "integer",
            Self::BigInt => "bigint",
            Self::Real => "real",
            Self::DoublePrecision => "double precision",
            Self::UnconstrainedNumeric => "numeric",
            Self::Text => "text",
            Self::Varchar { max_length: None } => "character varying",
            Self::Bytea => "bytea",
            Self::Uuid => "uuid",
            Self::Date => "date",
            Self::Time => "time without time zone",
            Self::Timestamp => "timestamp without time zone",
            Self::TimestampTz => "timestamp with time zone",
            Self::Interval => "interval",
            Self::Json => "json",
            Self::Jsonb => "jsonb",
        })
    }
}

/// One column of a table.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ColumnDefinition {
    /// The id in segments and assignments.
    pub id: ColumnId,
    /// The name in SQL.
    pub name: String,
    /// The SQL type.
    pub column_type: ColumnType,
    /// False for a `NOT NULL` or primary key column.
    pub is_nullable: bool,
    /// True for the generated primary key of a table that declares none.
    pub is_hidden: bool,
    /// The value in rows that were written without this column: the default of an added column.
    pub missing_value: Value,
}

impl ColumnDefinition {
    /// Returns the Arrow field of this column.
    pub fn to_arrow(&self) -> Field {
        Field::new(&self.name, self.column_type.to_arrow(), self.is_nullable)
    }
}

/// How the rows of a table map to partitions.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Distribution {
    /// By the hash of the columns with these indices, which are part of the primary key.
    Hash(Vec<usize>),
    /// Every partition stores every row.
    Replicated,
}

/// What a replica must know of a table to store its rows.
///
/// Each mutation carries its schema, because rows can arrive before their `CREATE TABLE`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableSchema {
    /// The id of the table.
    pub id: TableId,
    /// The name that the table was created with.
    pub name: String,
    /// The columns, in the order of a row's values.
    pub columns: Vec<ColumnDefinition>,
    /// The indices of the primary key columns, in key order.
    pub primary_key: Vec<usize>,
    /// The placement of the rows.
    pub distribution: Distribution,
}

impl TableSchema {
    /// Returns the index of the column called `name`.
    pub fn find_column_by_name(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| column.name == name)
    }

    /// Returns the index of the column with `id`.
    pub fn find_column_by_id(&self, id: ColumnId) -> Option<usize> {
        self.columns.iter().position(|column| column.id == id)
    }

    /// Returns a function that converts a row with the columns of `source` to these columns.
    pub fn build_row_converter(&self, source: &Self) -> impl Fn(&[Value]) -> Vec<Value> + use<'_> {
        let indices = self.columns.iter().map(|column| source.find_column_by_id(column.id));
        let indices: Vec<_> = indices.collect();
        move |row| {
            let get_value = |(index, column): (&Option<usize>, &ColumnDefinition)| {
                index.map_or(&column.missing_value, |index| &row[index]).clone()
            };
            indices.iter().zip(&self.columns).map(get_value).collect()
        }
    }

    /// Returns the Arrow schema of all columns, the hidden one included.
    pub fn to_arrow(&self) -> SchemaRef {
        Arc::new(Schema::new(
            self.columns.iter().map(ColumnDefinition::to_arrow).collect::<Vec<_>>(),
        ))
    }
}
