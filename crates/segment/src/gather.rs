//! Gathers values of variable length by index.
//!
//! Unlike Arrow's `take`, this prefetches from large arrays, and copies a short value with one
//! instruction instead of a call.

use arrow::array::{BinaryArray, StringArray};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::ArrowNativeType;
use arrow::error::ArrowError;
use rumordb_types::SqlResult;

use crate::prefetch_address;

/// A value up to this size is copied together with the bytes after it, which the next one overwrites.
const SHORT_COPY_SIZE: usize = 32;
/// The offsets and values of a larger array are prefetched this many rows ahead.
pub(crate) const MAX_CACHED_SIZE: usize = 1 << 19;
pub(crate) const PREFETCH_ROW_COUNT: usize = 32;

/// Like [`gather_bytes`], for the values of `texts`, whose own NULLs it ignores.
pub fn gather_texts(
    texts: &StringArray,
    indices: &[u32],
    nulls: Option<NullBuffer>,
) -> SqlResult<StringArray> {
    let (offsets, bytes, nulls) =
        gather_bytes(texts.values(), texts.offsets(), indices, nulls)?.into_parts();
    // SAFETY: each value is a whole value of `texts`, or empty.
    Ok(unsafe { StringArray::new_unchecked(offsets, bytes, nulls) })
}

/// Returns the values with `indices` of those that the ascending `offsets` delimit in `bytes`, and NULL
/// where `nulls` has one. An index beyond the last yields an empty value.
pub fn gather_bytes<O: ArrowNativeType>(
    bytes: &[u8],
    offsets: &[O],
    indices: &[u32],
    nulls: Option<NullBuffer>,
) -> SqlResult<BinaryArray> {
    assert!(nulls.as_ref().is_none_or(|nulls| nulls.len() == indices.len()));
    let is_large = bytes.len() + size_of_val(offsets) > MAX_CACHED_SIZE;
    let valid_indices = nulls.as_ref().map(|nulls| {
        let mask_index = |(&index, is_valid)| index | u32::from(is_valid).wrapping_sub(1);
        Vec::from_iter(indices.iter().zip(nulls.iter()).map(mask_index))
    });
    let (indices, last) = (valid_indices.as_deref().unwrap_or(indices), offsets.len() - 1);
    let (mut starts, mut output_offsets) =
        (vec![O::default(); indices.len()], vec![0; indices.len() + 1]);
    let mut size = 0_usize;
    let outputs = starts.iter_mut().zip(&mut output_offsets[1..]);
    for (row, (&index, (start, offset))) in indices.iter().zip(outputs).enumerate() {
        if is_large && let Some(&later) = indices.get(row + PREFETCH_ROW_COUNT) {
            prefetch_address(offsets.as_ptr().wrapping_add(last.min(later as usize)));
        }
        let end = offsets[last.min(index as usize + 1)];
        let first = offsets[last.min(index as usize)];
        size = size.saturating_add(end.as_usize().wrapping_sub(first.as_usize()));
        // NULL would be copied from the end of `bytes`, which takes the slower branch below.
        *start = std::hint::select_unpredictable(first == end, O::default(), first);
        *offset = size as i32;
    }
    if size > i32::MAX as usize {
        return Err(ArrowError::OffsetOverflowError(size).into());
    }
    // The last values of a small dictionary are frequent, and need bytes after them too.
    let padded_bytes = (bytes.len() < size / 4).then(|| [bytes, &[0; SHORT_COPY_SIZE]].concat());
    let bytes = padded_bytes.as_deref().unwrap_or(bytes);
    let mut output = Vec::<u8>::with_capacity(size + SHORT_COPY_SIZE);
    for (row, (start, bounds)) in starts.iter().zip(output_offsets.windows(2)).enumerate() {
        if is_large && let Some(later) = starts.get(row + PREFETCH_ROW_COUNT) {
            prefetch_address(bytes.as_ptr().wrapping_add(later.as_usize()));
        }
        let (source, length) = (&bytes[start.as_usize()..], (bounds[1] - bounds[0]) as usize);
        // SAFETY: `bounds` ascend to at most `size`, and `output` has room for `SHORT_COPY_SIZE`
        // further bytes. `source` is checked to have the bytes that are read.
        unsafe {
            let target = output.as_mut_ptr().add(bounds[0] as usize);
            match source.first_chunk::<SHORT_COPY_SIZE>().filter(|_| length <= SHORT_COPY_SIZE) {
                Some(chunk) => target.cast::<[u8; SHORT_COPY_SIZE]>().write_unaligned(*chunk),
                None => target.copy_from_nonoverlapping(source[..length].as_ptr(), length),
            }
        }
    }
    // SAFETY: the loop has written `size` bytes, and the offsets ascend from 0 to `size`.
    unsafe {
        output.set_len(size);
        let offsets = OffsetBuffer::new_unchecked(output_offsets.into());
        Ok(BinaryArray::new_unchecked(offsets, output.into(), nulls))
    }
}
