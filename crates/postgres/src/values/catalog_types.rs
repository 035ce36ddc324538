//! The binary forms of the catalog types that a result holds as text.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray};
use bytes::BufMut;
use rumordb_sql::{JSONB_OID, PgType, REGPROC_OID, assign_array, list_io_functions};
use rumordb_types::{ColumnType, SqlError, SqlResult};

/// The byte before the text in the binary form of a `jsonb`.
pub(super) const JSONB_VERSION: u8 = 1;

/// Returns the binary forms of `texts`, if `type_oid` is that of `jsonb`, `regproc` or a vector.
pub(super) fn encode_catalog_texts(texts: &ArrayRef, type_oid: u32) -> SqlResult<Option<ArrayRef>> {
    let element_type =
        PgType::find_by_oid(type_oid).and_then(|found| found.0.find_vector_element());
    if element_type.is_none() && !matches!(type_oid, JSONB_OID | REGPROC_OID) {
        return Ok(None);
    }
    let encode_text = |text| match element_type {
        Some(element_type) => encode_vector(text, element_type),
        None if type_oid == JSONB_OID => Ok([&[JSONB_VERSION], str::as_bytes(text)].concat()),
        None => encode_function_name(text),
    };
    let texts = assign_array(texts, ColumnType::Text)?;
    let values = texts.as_string::<i32>().iter().map(|text| text.map(encode_text).transpose());
    Ok(Some(Arc::new(values.collect::<SqlResult<BinaryArray>>()?)))
}

/// Encodes the space-separated numbers of `text` as an array with the lower bound 0.
fn encode_vector(text: &str, element_type: &PgType) -> SqlResult<Vec<u8>> {
    let (elements, mut output) = (text.split_ascii_whitespace(), Vec::new());
    // The dimension count, flags and element type, then the length and lower bound.
    for field in [1, 0, element_type.oid, elements.clone().count() as u32, 0] {
        output.put_u32(field);
    }
    for element in elements {
        output.put_u32(element_type.size as u32);
        output.put_int(parse_integer(element)?, element_type.size as usize);
    }
    Ok(output)
}

fn encode_function_name(text: &str) -> SqlResult<Vec<u8>> {
    let oid = match list_io_functions().find(|(name, _)| name == text) {
        Some((_, oid)) => oid,
        None if text == "-" => 0,
        None => parse_integer(text)? as u32,
    };
    Ok(oid.to_be_bytes().into())
}

fn parse_integer(text: &str) -> SqlResult<i64> {
    text.parse().map_err(|_| SqlError::internal(format!("\"{text}\" is not an integer")))
}
