//! The identities of types in PostgreSQL's protocol and in `pg_type`.
//!
//! Besides the column types, a query can use one-dimensional arrays and the *catalog types*, such
//! as `oid` and `regclass`. Each of those is held as a column type, or as a list of one.

use datafusion::sql::sqlparser::ast::{self, ArrayElemTypeDef};
use rumordb_types::ColumnType::{self, *};
use rumordb_types::{SqlError, SqlResult};

use crate::convert_sql_type;
use crate::sql_type::format_base_name;

/// The OID of the type `oid`.
pub(crate) const OID_TYPE_OID: u32 = 26;
/// A pair of an integer element and its position, as `_pg_expandarray` returns it.
pub(crate) const RECORD_OID: u32 = 2249;
/// The OID of the type `regproc`.
pub const REGPROC_OID: u32 = 24;
pub(crate) const REGTYPE_OID: u32 = 2206;
/// The type of a string literal whose context implies none.
pub(crate) const UNKNOWN_OID: u32 = 705;
const JSON_OID: u32 = 114;
/// The OID of the type `jsonb`.
pub const JSONB_OID: u32 = 3802;
const FIRST_FUNCTION_OID: u32 = 10_000;
/// The name of an input or output function is a prefix for its type and one of these.
pub const IO_FUNCTION_SUFFIXES: [&str; 4] = ["in", "out", "recv", "send"];
/// The prefix that all array types share.
pub const ARRAY_FUNCTION_PREFIX: &str = "array_";

/// A row of `pg_type` other than an array type.
#[derive(Debug)]
pub struct PgType {
    /// The value of `typname`.
    pub name: &'static str,
    /// The OID of the type.
    pub oid: u32,
    /// The OID of its arrays, or 0 if it has none.
    pub array_oid: u32,
    /// The size in bytes, or -1 if it varies.
    pub size: i16,
    /// The value of `typcategory`.
    pub category: char,
    /// The type that holds its values, or the elements of a vector.
    pub column_type: ColumnType,
}

macro_rules! declare_types {
    ($($name:ident $oid:literal $array_oid:literal $size:literal $category:literal $column_type:expr;)*) => {
        /// All types. A column type comes before the catalog types that it holds.
        pub const PG_TYPES: &[PgType] = &[$(PgType {
            name: stringify!($name),
            oid: $oid,
            array_oid: $array_oid,
            size: $size,
            category: $category,
            column_type: $column_type,
        }),*];
    };
}

declare_types! {
    bool 16 1000 1 'B' Boolean;
    int2 21 1005 2 'N' SmallInt;
    int4 23 1007 4 'N' Integer;
    int8 20 1016 8 'N' BigInt;
    float4 700 1021 4 'N' Real;
    float8 701 1022 8 'N' DoublePrecision;
    numeric 1700 1231 -1 'N' UnconstrainedNumeric;
    text 25 1009 -1 'S' Text;
    varchar 1043 1015 -1 'S' Varchar { max_length: None };
    bpchar 1042 1014 -1 'S' Char { length: u32::MAX };
    bytea 17 1001 -1 'U' Bytea;
    uuid 2950 2951 16 'U' Uuid;
    date 1082 1182 4 'D' Date;
    time 1083 1183 8 'D' Time;
    timestamp 1114 1115 8 'D' Timestamp;
    timestamptz 1184 1185 8 'D' TimestampTz;
    interval 1186 1187 16 'T' Interval;
    char 18 1002 1 'Z' Text;
    name 19 1003 64 'S' Text;
    json 114 199 -1 'U' Json;
    oid 26 1028 4 'N' BigInt;
    regclass 2205 2210 4 'N' BigInt;
    regtype 2206 2211 4 'N' BigInt;
    regnamespace 4089 4090 4 'N' BigInt;
    regrole 4096 4097 4 'N' BigInt;
    regproc 24 1008 4 'N' BigInt;
    xid 28 1011 4 'U' BigInt;
    aclitem 1033 1034 12 'U' Text;
    pg_node_tree 194 0 -1 'Z' Text;
    int2vector 22 1006 -1 'A' SmallInt;
    oidvector 30 1013 -1 'A' BigInt;
    record 2249 2287 -1 'P' BigInt;
    anyarray 2277 0 -1 'P' Text;
    jsonb 3802 3807 -1 'U' Jsonb;
}

impl PgType {
    /// Returns the OID of the type of a column of `column_type`.
    pub fn get_column_oid(column_type: ColumnType) -> u32 {
        let found = Self::from_column_type(column_type);
        if let Array(_) = column_type { found.array_oid } else { found.oid }
    }

    /// Returns the type of a column of `column_type`, or of its elements.
    pub fn from_column_type(column_type: ColumnType) -> &'static Self {
        let base = match column_type {
            Numeric { .. } => UnconstrainedNumeric,
            Array(element) => element.to_column_type(),
            other => other,
        };
        let is_match = |known: &&Self| {
            std::mem::discriminant(&known.column_type) == std::mem::discriminant(&base)
        };
        PG_TYPES.iter().find(is_match).expect("every column type is listed")
    }

    /// Returns the type with `oid`, or its element type, and whether it is an array.
    pub fn find_by_oid(oid: u32) -> Option<(&'static Self, bool)> {
        let found =
            PG_TYPES.iter().find(|known| known.oid == oid || known.array_oid == oid && oid != 0)?;
        Some((found, found.oid != oid))
    }

    /// Returns the type that `name`, which may be qualified, refers to by its `typname`.
    pub(crate) fn find_by_name(name: &ast::ObjectName) -> Option<&'static Self> {
        let name = name.to_string().replace('"', "").to_ascii_lowercase();
        PG_TYPES.iter().find(|known| known.name == name.trim_start_matches("pg_catalog."))
    }

    /// Returns whether no column can have this type.
    pub fn is_catalog_type(&self) -> bool {
        Self::from_column_type(self.column_type).oid != self.oid
    }

    /// Returns whether this is an array type whose subscripts start at 0.
    pub fn is_vector(&self) -> bool {
        self.category == 'A'
    }

    /// Returns the type of the elements, if this is a vector.
    pub fn find_vector_element(&self) -> Option<&'static Self> {
        let name = self.name.strip_suffix("vector")?;
        PG_TYPES.iter().find(|known| known.name == name)
    }

    /// Returns whether the binary form is an unsigned 32-bit integer, as that of an OID is.
    pub fn is_unsigned_integer(&self) -> bool {
        self.column_type == BigInt && self.size == 4
    }

    /// Returns the start of the names of its input and output functions. ADBC identifies a type by them.
    pub fn format_function_prefix(&self) -> String {
        match (self.name, self.category) {
            ("json" | "jsonb" | "numeric" | "pg_node_tree" | "uuid", _) | (_, 'D' | 'P' | 'T') => {
                format!("{}_", self.name)
            }
            _ => self.name.to_owned(),
        }
    }

    /// Returns the name that `format_type` gives it, without a length or a precision.
    pub fn format_name(&self) -> String {
        match self.name {
            "char" => "\"char\"".into(),
            name if self.is_catalog_type() => name.into(),
            _ => format_base_name(self.column_type),
        }
    }
}

/// Iterates over the name and the OID of each row of `pg_proc`: the input and output functions of the types.
pub fn list_io_functions() -> impl Iterator<Item = (String, u32)> {
    let prefixes = PG_TYPES.iter().map(PgType::format_function_prefix);
    std::iter::once(ARRAY_FUNCTION_PREFIX.to_owned())
        .chain(prefixes)
        .flat_map(|prefix| IO_FUNCTION_SUFFIXES.map(|suffix| format!("{prefix}{suffix}")))
        // That type has no binary form.
        .filter(|name| !["aclitemrecv", "aclitemsend"].contains(&name.as_str()))
        .zip(FIRST_FUNCTION_OID..)
}

/// Returns the OID of the type that `data_type` names.
pub fn resolve_type_oid(data_type: &ast::DataType) -> SqlResult<u32> {
    let resolve_element = |data_type: &ast::DataType| {
        let found = match data_type {
            ast::DataType::Custom(name, _) => PgType::find_by_name(name),
            ast::DataType::Regclass => {
                PgType::find_by_name(&vec![ast::Ident::new(data_type.to_string())].into())
            }
            _ => None,
        };
        found.map_or_else(|| convert_sql_type(data_type).map(PgType::from_column_type), Ok)
    };
    Ok(match data_type {
        ast::DataType::Array(
            ArrayElemTypeDef::SquareBracket(element, _) | ArrayElemTypeDef::Qualified(element, _),
        ) => match resolve_element(element)? {
            PgType { array_oid: 0, .. } | PgType { oid: JSON_OID | JSONB_OID, .. } => {
                return Err(SqlError::unsupported(format_args!("type {data_type}")));
            }
            found => found.array_oid,
        },
        _ => resolve_element(data_type)?.oid,
    })
}
