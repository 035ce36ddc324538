//! Functions of Arrow's row format, whose bytes compare as the encoded values do.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryBuilder, Int64Array, new_null_array};
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use rumordb_types::SqlResult;
use rumordb_types::hash::hash_bytes;

use super::long_list::encode_rows;
use super::result_size::ResultSize;

/// Computes [`super::internal::InternalFunction::HashRow`].
pub(super) fn hash_rows(columns: &[ArrayRef]) -> SqlResult<ArrayRef> {
    let rows = encode_rows(columns)?;
    let hashes = rows.iter().map(|row| hash_bytes(row.data()) as i64);
    Ok(Arc::new(Int64Array::new(hashes.collect(), columns[0].logical_nulls())))
}

/// Returns the encoding of each key, that of its value, and the length of the latter.
pub(super) fn pack_pairs(keys: &ArrayRef, values: &ArrayRef) -> SqlResult<ArrayRef> {
    let (key_rows, value_rows) =
        (encode_rows(std::slice::from_ref(keys))?, encode_rows(std::slice::from_ref(values))?);
    let (mut pairs, mut pair, total_size) =
        (BinaryBuilder::new(), Vec::new(), ResultSize::default());
    for (index, (key, value)) in key_rows.iter().zip(&value_rows).enumerate() {
        pair.clear();
        pair.extend_from_slice(key.data());
        pair.extend_from_slice(value.data());
        pair.extend_from_slice(&(value.data().len() as u32).to_le_bytes());
        total_size.add_bytes(pair.len())?;
        pairs.append_option(keys.is_valid(index).then_some(&pair));
    }
    Ok(Arc::new(pairs.finish()))
}

/// Returns the values, of `value_type`, in the `pairs` of [`pack_pairs`].
pub(super) fn unpack_values(pairs: &ArrayRef, value_type: &DataType) -> SqlResult<ArrayRef> {
    let converter = RowConverter::new(vec![SortField::new(value_type.clone())])?;
    let (null, parser) =
        (converter.convert_columns(&[new_null_array(value_type, 1)])?, converter.parser());
    let rows =
        pairs.as_binary::<i32>().iter().map(|pair| match pair.and_then(<[u8]>::split_last_chunk) {
            Some((bytes, length)) => {
                parser.parse(&bytes[bytes.len() - u32::from_le_bytes(*length) as usize..])
            }
            None => null.row(0),
        });
    Ok(converter.convert_rows(rows)?.remove(0))
}
