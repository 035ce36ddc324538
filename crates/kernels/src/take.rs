//! Gathers the values of Arrow arrays by index.
//!
//! Unlike Arrow's `take`, this prefetches from large arrays, and copies a short text with one
//! instruction instead of a call.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, BinaryArray, StringArray, UInt32Array, make_array,
};
use arrow::buffer::{Buffer, NullBuffer, OffsetBuffer};
use arrow::compute::take;
use arrow::datatypes::{ArrowNativeType, DataType};
use arrow::error::ArrowError;
use rumordb_segment::prefetch_address;
use rumordb_types::SqlResult;

use crate::loops::{gather_values, zip_values};
use crate::selection::take_bits;

/// A value up to this size is copied together with the bytes after it, which the next one overwrites.
const SHORT_COPY_SIZE: usize = 32;
/// The values of a larger array are prefetched this many rows ahead.
const MAX_CACHED_SIZE: usize = 1 << 19;
const PREFETCH_ROW_COUNT: usize = 16;

/// Returns the value of `array` at each of `indices`, which must be below its length.
pub fn take_array(array: &dyn Array, indices: &[u32]) -> SqlResult<ArrayRef> {
    fn gather_buffer<T: ArrowNativeType>(array: &dyn Array, indices: &[u32]) -> Buffer {
        gather_values(&array.to_data().buffer::<T>(0)[..array.len()], indices, |value| value).into()
    }
    let take_nulls = || {
        let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0)?;
        Some(NullBuffer::new(take_bits(nulls.inner(), indices)))
    };
    let values = match (array.data_type(), array.data_type().primitive_width()) {
        (_, Some(4)) => gather_buffer::<i32>(array, indices),
        (DataType::Int64 | DataType::Timestamp(..) | DataType::Float64, _) => {
            gather_buffer::<i64>(array, indices)
        }
        (DataType::Decimal128(..), _) => gather_buffer::<i128>(array, indices),
        (DataType::Utf8, _) => {
            let texts = array.as_string::<i32>();
            let (offsets, bytes, nulls) =
                gather_bytes(texts.values(), texts.offsets(), indices, take_nulls())?.into_parts();
            // SAFETY: each value is a whole value of `texts`, or empty.
            return Ok(Arc::new(unsafe { StringArray::new_unchecked(offsets, bytes, nulls) }));
        }
        _ => return Ok(take(array, &UInt32Array::from(indices.to_vec()), None)?),
    };
    let builder = ArrayData::builder(array.data_type().clone()).len(indices.len());
    Ok(make_array(builder.add_buffer(values).nulls(take_nulls()).build()?))
}

/// Returns the values with `indices` of those that `offsets` delimit in `bytes`. It reads no value for
/// a NULL of `nulls`.
pub(crate) fn gather_bytes<O: ArrowNativeType>(
    bytes: &[u8],
    offsets: &[O],
    indices: &[u32],
    nulls: Option<NullBuffer>,
) -> SqlResult<BinaryArray> {
    let (value_count, is_large) = (offsets.len() - 1, bytes.len() > MAX_CACHED_SIZE);
    let starts = gather_values(&offsets[..value_count], indices, |offset| offset);
    let ends = gather_values(&offsets[1..], indices, |offset| offset);
    let mut lengths = zip_values(&starts, &ends, |start, end| end.as_usize() - start.as_usize());
    if let Some(nulls) = &nulls {
        crate::loops::replace_unset_values(&mut lengths, nulls.inner(), 0);
    }
    let size =
        lengths.iter().try_fold(0_i32, |size, &length| size.checked_add(length.try_into().ok()?));
    let size = size.ok_or_else(|| ArrowError::OffsetOverflowError(lengths.iter().sum()))? as usize;
    // The last values of a small dictionary are frequent, and need bytes after them too.
    let padded_bytes = (bytes.len() < size / 4).then(|| [bytes, &[0; SHORT_COPY_SIZE]].concat());
    let bytes = padded_bytes.as_deref().unwrap_or(bytes);
    let mut output = Vec::<u8>::with_capacity(size + SHORT_COPY_SIZE);
    let (mut output_offsets, mut position) = (vec![0; lengths.len() + 1], 0);
    for (row, (&length, offset)) in lengths.iter().zip(&mut output_offsets[1..]).enumerate() {
        if is_large && let Some(start) = starts.get(row + PREFETCH_ROW_COUNT) {
            prefetch_address(bytes.as_ptr().wrapping_add(start.as_usize()));
        }
        let source = &bytes[starts[row].as_usize()..];
        // SAFETY: `position + length` is at most `size`, the sum of the lengths, and `output` has room
        // for `SHORT_COPY_SIZE` further bytes. `source` is checked to have the bytes that are read.
        unsafe {
            let target = output.as_mut_ptr().add(position);
            match source.first_chunk::<SHORT_COPY_SIZE>().filter(|_| length <= SHORT_COPY_SIZE) {
                Some(chunk) => target.cast::<[u8; SHORT_COPY_SIZE]>().write_unaligned(*chunk),
                None => target.copy_from_nonoverlapping(source[..length].as_ptr(), length),
            }
        }
        position += length;
        *offset = position as i32;
    }
    assert!(nulls.as_ref().is_none_or(|nulls| nulls.len() == indices.len()));
    // SAFETY: the loop has written `size` bytes, and offsets that ascend from 0 to `size`.
    unsafe {
        output.set_len(size);
        let offsets = OffsetBuffer::new_unchecked(output_offsets.into());
        Ok(BinaryArray::new_unchecked(offsets, output.into(), nulls))
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int32Array;
    use arrow::compute::cast;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn slices_of_each_layout_equal_those_of_arrow(
            values in vec(prop::option::of(0..40_i32), 2..60),
            indices in vec(any::<prop::sample::Index>(), 0..90),
        ) {
            let texts = values.iter().map(|value| value.map(|count| format!("{count}ä").repeat(count as usize)));
            let (texts, integers) = (StringArray::from_iter(texts), Int32Array::from(values.clone()));
            let types = [DataType::Int16, DataType::Int32, DataType::Int64, DataType::Decimal128(20, 2)];
            let numbers = types.map(|data_type| cast(&integers, &data_type).unwrap());
            let indices = Vec::from_iter(indices.iter().map(|index| index.index(values.len() - 1) as u32));
            for array in numbers.into_iter().chain([Arc::new(texts) as _]) {
                let array = array.slice(1, values.len() - 1);
                let expected = take(&array, &UInt32Array::from(indices.clone()), None).unwrap();
                prop_assert_eq!(&take_array(&array, &indices).unwrap(), &expected);
            }
        }
    }
}
