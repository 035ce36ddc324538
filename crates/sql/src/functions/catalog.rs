//! The primitives of the functions in `binder/catalog_functions.txt`.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use arrow::array::{AsArray, StringArray};
use arrow::datatypes::DataType;
use datafusion::common::{Result, exec_err};
use datafusion::logical_expr::{ColumnarValue, ScalarUDF, Volatility, create_udf};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use itertools::Itertools;
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState, Value};

use super::apply_to_arrays;
use super::builtin::{Arguments, declare_builtins};
use crate::pg_type::UNKNOWN_OID;
use crate::{PgType, quote_identifier, resolve_type_oid};

/// The pseudo-types without values. Tools name `trigger` to filter `pg_proc`.
const PSEUDO_TYPES: [(&str, u32); 2] = [("trigger", 2279), ("unknown", UNKNOWN_OID)];

declare_builtins! {
    quote_ident(Text) -> Text = Rows(|row| Ok(Value::Text(quote_identifier(row.get_text(0)))));
    quote_json(Text) -> Text = Rows(quote_json);
    format_type_name(BigInt, Integer) -> Text = Rows(format_type_name);
    parse_type_name(Text) -> BigInt = Rows(parse_type_name);
    normalize_name(Text) -> Text = Rows(normalize_name);
    require_oid(BigInt, Text, Text) -> BigInt = Rows(require_oid);
    convert_to_oid(BigInt, BigInt) -> BigInt = Rows(convert_to_oid);
}

/// `(key, map)`: the value of `key`, or NULL. The constant `map` has keys and values in turn, each
/// followed by a zero byte, so a plan carries it to any node.
pub(crate) static LOOK_UP: LazyLock<Arc<ScalarUDF>> = LazyLock::new(|| {
    let parameters = vec![DataType::Utf8; 2];
    let function = Arc::new(look_up_values);
    create_udf("look_up", parameters, DataType::Utf8, Volatility::Immutable, function).into()
});

fn look_up_values(arguments: &[ColumnarValue]) -> Result<ColumnarValue> {
    let ColumnarValue::Scalar(map) = &arguments[1] else {
        return exec_err!("the map of look_up is not constant");
    };
    let map: HashMap<_, _> =
        map.try_as_str().flatten().unwrap_or("").split('\0').tuples().collect();
    apply_to_arrays(&arguments[..1], |keys| {
        let values = keys[0].as_string::<i32>().iter().map(|key| map.get(key?));
        Ok(Arc::new(values.collect::<StringArray>()))
    })
}

fn quote_json(row: &Arguments) -> SqlResult<Value> {
    Ok(Value::Text(serde_json::Value::from(row.get_text(0)).to_string()))
}

/// `(type OID, modifier)`.
fn format_type_name(row: &Arguments) -> SqlResult<Value> {
    const HEADER_SIZE: i64 = 4;
    let (oid, size) = (row.get_integer(0), row.get_integer(1) - HEADER_SIZE);
    let Some((found, is_array)) = oid.try_into().ok().and_then(PgType::find_by_oid) else {
        let pseudo_type = PSEUDO_TYPES.iter().find(|known| i64::from(known.1) == oid);
        let name = pseudo_type.map_or(if oid == 0 { "-" } else { "???" }, |known| known.0);
        return Ok(Value::Text(name.into()));
    };
    let size = match found.column_type {
        _ if size < 0 => String::new(),
        ColumnType::UnconstrainedNumeric => format!("({},{})", size >> 16, size & 0x7ff),
        ColumnType::Varchar { .. } | ColumnType::Char { .. } => format!("({size})"),
        _ => String::new(),
    };
    Ok(Value::Text(format!("{}{size}{}", found.format_name(), if is_array { "[]" } else { "" })))
}

fn parse_type_name(row: &Arguments) -> SqlResult<Value> {
    /// Bounds the recursion over a type.
    const MAX_NAME_BYTES: usize = 100;
    if let Some(&(_, oid)) = PSEUDO_TYPES.iter().find(|known| known.0 == row.get_text(0)) {
        return Ok(Value::Integer(oid.into()));
    }
    let name = Some(row.get_text(0)).filter(|name| name.len() <= MAX_NAME_BYTES);
    let parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(name.unwrap_or_default());
    let data_type = parser.and_then(|mut parser| parser.parse_data_type()).ok();
    let oid = data_type.and_then(|data_type| resolve_type_oid(&data_type).ok());
    Ok(oid.map_or(Value::Null, |oid| Value::Integer(oid.into())))
}

/// Returns a qualified name with quotes only where they are needed.
fn normalize_name(row: &Arguments) -> SqlResult<Value> {
    let _allocation = crate::check_parsing_allocation(row.get_text(0).len())?;
    let parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(row.get_text(0));
    let Ok(parts) = parser.and_then(|mut parser| parser.parse_multipart_identifier()) else {
        return Ok(Value::Null);
    };
    let mut names = parts.iter().map(|part| match part.quote_style {
        Some(_) => quote_identifier(&part.value),
        None => quote_identifier(&part.value.to_ascii_lowercase()),
    });
    Ok(Value::Text(names.join(".")))
}

/// `(number, minimum)`: the low 32 bits of `number`, which is from `minimum` to the highest OID.
fn convert_to_oid(row: &Arguments) -> SqlResult<Value> {
    let number = row.get_integer(0);
    if (row.get_integer(1)..=u32::MAX.into()).contains(&number) {
        return Ok(Value::Integer((number as u32).into()));
    }
    let message = format!("value \"{number}\" is out of range for type oid");
    Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message))
}

/// `(OID or -1, kind of object, name)`.
fn require_oid(row: &Arguments) -> SqlResult<Value> {
    let (oid, kind, name) = (row.get_integer(0), row.get_text(1), row.get_text(2));
    if let Some(oid) = name.parse::<u32>().ok().or(oid.try_into().ok()) {
        return Ok(Value::Integer(oid.into()));
    }
    let state = match kind {
        "function" => SqlState::UNDEFINED_FUNCTION,
        "relation" => SqlState::UNDEFINED_TABLE,
        "schema" => SqlState(*b"3F000"),
        _ => SqlState::UNDEFINED_OBJECT,
    };
    Err(SqlError::new(state, format!("{kind} \"{name}\" does not exist")))
}
