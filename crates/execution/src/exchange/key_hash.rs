//! The hash of routing keys of any Arrow type.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int32Type, Int64Type, IntervalUnit, TimeUnit};
use arrow::row::{RowConverter, SortField};
use rumordb_kernels::{map_values, update_values};
use rumordb_types::SqlResult;
use rumordb_types::hash::{NULL_HASH, combine_hashes, hash_array, hash_bytes, hash_integer};

/// Returns the hash that routes each row of `keys`. It equals [`rumordb_types::hash::hash_columns`]
/// for the types of stored columns, and accepts every other type too.
pub fn hash_keys(keys: &[ArrayRef]) -> SqlResult<Vec<u64>> {
    let Some((first, rest)) = keys.split_first() else { return Ok(Vec::new()) };
    let mut hashes = hash_column(first)?;
    for column in rest {
        update_values(&mut hashes, &hash_column(column)?, combine_hashes);
    }
    Ok(hashes)
}

fn hash_column(array: &ArrayRef) -> SqlResult<Vec<u64>> {
    use DataType::*;
    let hash_as = |data_type| hash_column(&cast(array, &data_type)?);
    let mut hashes = match array.data_type() {
        Int32 => map_values(array.as_primitive::<Int32Type>().values(), |value| {
            hash_integer(value.into())
        }),
        Int64 => map_values(array.as_primitive::<Int64Type>().values(), hash_integer),
        Boolean | Float32 | Float64 | Decimal128(..) | Utf8 | Binary | Date32 => {
            return hash_array(array);
        }
        FixedSizeBinary(16)
        | Interval(IntervalUnit::MonthDayNano)
        | Timestamp(TimeUnit::Microsecond, _) => {
            return hash_array(array);
        }
        Int8 | Int16 | UInt8 | UInt16 | UInt32 | Date64 | Time64(_) | Timestamp(..)
        | Duration(_) => {
            return hash_as(Int64);
        }
        UInt64 => return hash_as(Decimal128(20, 0)),
        Float16 => return hash_as(Float64),
        Decimal32(_, scale) | Decimal64(_, scale) => return hash_as(Decimal128(38, *scale)),
        LargeUtf8 | Utf8View => return hash_as(Utf8),
        LargeBinary | BinaryView | FixedSizeBinary(_) => return hash_as(Binary),
        Interval(_) => return hash_as(Interval(IntervalUnit::MonthDayNano)),
        Dictionary(_, value_type) => return hash_as(value_type.as_ref().clone()),
        Null => return Ok(vec![NULL_HASH; array.len()]),
        Struct(fields) if !fields.is_empty() => hash_keys(array.as_struct().columns())?,
        List(_) => {
            let list = array.as_list::<i32>();
            let element_hashes = hash_column(list.values())?;
            let hash_list = |bounds: &[i32]| {
                let elements = &element_hashes[bounds[0] as usize..bounds[1] as usize];
                elements.iter().copied().fold(0, combine_hashes)
            };
            list.offsets().windows(2).map(hash_list).collect()
        }
        other => {
            let converter = RowConverter::new(vec![SortField::new(other.clone())])?;
            let rows = converter.convert_columns(std::slice::from_ref(array))?;
            rows.iter().map(|row| hash_bytes(row.data())).collect()
        }
    };
    if let Some(nulls) = array.nulls() {
        (!nulls.inner()).set_indices().for_each(|index| hashes[index] = NULL_HASH);
    }
    Ok(hashes)
}
