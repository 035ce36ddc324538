//! The sizes of Arrow rows whose encoding can share bytes: views and run ends.

use arrow::array::{
    Array, ArrayRef, AsArray, GenericListViewArray, OffsetSizeTrait, RecordBatch,
    downcast_run_array,
};
use arrow::datatypes::{ArrowNativeType, DataType};

use itertools::Itertools;
use rumordb_sql::{RowSlice, check_allocation, split_by_size};
use rumordb_types::SqlResult;

/// The size that counts for each value besides its variable-length bytes.
pub(super) const FIXED_VALUE_BYTES: usize = 16;

/// Divides `batch` so that the conversion of each part takes little memory. The parts share its buffers.
/// Fails with SQLSTATE 53200 if the process has no room for one row.
pub(super) fn split_shared_rows(batch: RecordBatch) -> SqlResult<Vec<RecordBatch>> {
    let shared_columns = batch.columns().iter().filter(|array| can_share_bytes(array.data_type()));
    let mut sizes = Vec::new();
    for array in shared_columns {
        sizes.resize(batch.num_rows(), 0usize);
        for (total_size, size) in sizes.iter_mut().zip(measure_values(array)?) {
            *total_size = total_size.saturating_add(size);
        }
    }
    if sizes.is_empty() {
        return Ok(vec![batch]);
    }
    let slice_batch = |RowSlice { offset, row_count, size }| {
        check_allocation(size).map(|_| batch.slice(offset, row_count))
    };
    split_by_size(sizes).into_iter().map(slice_batch).collect()
}

fn can_share_bytes(data_type: &DataType) -> bool {
    use DataType::*;
    match data_type {
        Utf8View | BinaryView | ListView(_) | LargeListView(_) | RunEndEncoded(..) => true,
        List(element) | LargeList(element) | FixedSizeList(element, _) => {
            can_share_bytes(element.data_type())
        }
        _ => false,
    }
}

/// Returns the size that each value of `array` has once it shares no bytes with another.
fn measure_values(array: &ArrayRef) -> SqlResult<Vec<usize>> {
    let _allocation = check_allocation(array.len() * size_of::<usize>())?;
    let sizes = match array.data_type() {
        DataType::Utf8 => array.as_string::<i32>().offsets().lengths().collect(),
        DataType::LargeUtf8 => array.as_string::<i64>().offsets().lengths().collect(),
        DataType::Binary => array.as_binary::<i32>().offsets().lengths().collect(),
        DataType::LargeBinary => array.as_binary::<i64>().offsets().lengths().collect(),
        DataType::Utf8View => array.as_string_view().lengths().map(u32::as_usize).collect(),
        DataType::BinaryView => array.as_binary_view().lengths().map(u32::as_usize).collect(),
        DataType::FixedSizeBinary(length) => vec![*length as usize; array.len()],
        DataType::List(_) => measure_lists::<i32>(&array.as_list().clone().into())?,
        DataType::LargeList(_) => measure_lists::<i64>(&array.as_list().clone().into())?,
        DataType::ListView(_) => measure_lists::<i32>(array.as_list_view())?,
        DataType::LargeListView(_) => measure_lists::<i64>(array.as_list_view())?,
        DataType::FixedSizeList(..) => {
            measure_lists::<i64>(&array.as_fixed_size_list().clone().into())?
        }
        _ => {
            let array = array.as_ref();
            downcast_run_array! {
                array => {
                    let run_sizes = measure_values(array.values())?;
                    (0..array.len()).map(|row| run_sizes[array.get_physical_index(row)]).collect()
                },
                _ => vec![0; array.len()]
            }
        }
    };
    Ok(sizes.into_iter().map(|size: usize| size.saturating_add(FIXED_VALUE_BYTES)).collect())
}

fn measure_lists<O: OffsetSizeTrait>(lists: &GenericListViewArray<O>) -> SqlResult<Vec<usize>> {
    let add_size = |total_size: &mut u128, size| {
        *total_size += size as u128;
        Some(*total_size)
    };
    let sizes = [0].into_iter().chain(measure_values(lists.values())?);
    let prefix_sums = sizes.scan(0, add_size).collect_vec();
    let measure_list = |(start, length): (&O, &O)| {
        let size =
            prefix_sums[start.as_usize() + length.as_usize()] - prefix_sums[start.as_usize()];
        usize::try_from(size).unwrap_or(usize::MAX)
    };
    Ok(lists.offsets().iter().zip(lists.sizes()).map(measure_list).collect())
}
