//! The inner loops. Each is compiled for several instruction sets, one of which is selected at run
//! time.

use arrow::buffer::{BooleanBuffer, Buffer};
use multiversion::multiversion;
use rumordb_segment::prefetch_address;

/// The fewer instructions a random access takes, the more cache misses overlap.
const UNROLL_COUNT: usize = 8;
/// The elements of a larger table are prefetched this many unrolled iterations ahead.
const MAX_CACHED_SIZE: usize = 1 << 20;
const PREFETCH_CHUNK_COUNT: usize = 12;

/// Returns `function` of each value of `values`.
#[multiversion(targets = "simd")]
pub fn map_values<A: Copy, R, F: Fn(A) -> R>(values: &[A], function: F) -> Vec<R> {
    let mut results = Vec::with_capacity(values.len());
    for (result, &value) in results.spare_capacity_mut().iter_mut().zip(values) {
        result.write(function(value));
    }
    // SAFETY: the loop initialized one element per value.
    unsafe { results.set_len(values.len()) };
    results
}

/// Returns `function` of each pair of values of `left` and `right`, which must have equal lengths.
#[multiversion(targets = "simd")]
pub fn zip_values<A: Copy, B: Copy, R, F: Fn(A, B) -> R>(
    left: &[A],
    right: &[B],
    function: F,
) -> Vec<R> {
    assert_eq!(left.len(), right.len());
    let mut results = Vec::with_capacity(left.len());
    for ((result, &left), &right) in results.spare_capacity_mut().iter_mut().zip(left).zip(right) {
        result.write(function(left, right));
    }
    // SAFETY: the loop initialized one element per pair.
    unsafe { results.set_len(left.len()) };
    results
}

/// Replaces each element of `targets` by `function` of it and the value at the same index.
#[multiversion(targets = "simd")]
pub fn update_values<T: Copy, A: Copy, F: Fn(T, A) -> T>(
    targets: &mut [T],
    values: &[A],
    function: F,
) {
    for (target, &value) in targets.iter_mut().zip(values) {
        *target = function(*target, value);
    }
}

/// Returns the lowest and the highest of `values`.
#[multiversion(targets = "simd")]
pub fn find_extremes<T: Copy + Ord>(values: &[T]) -> Option<(T, T)> {
    let (mut lowest, mut highest) = (*values.first()?, *values.first()?);
    for &value in values {
        lowest = lowest.min(value);
        highest = highest.max(value);
    }
    Some((lowest, highest))
}

/// Returns `function` of the element of `table` at each of `indices`. An index beyond the table
/// reads its last element.
pub fn gather_values<T: Copy + Default, R>(
    table: &[T],
    indices: &[u32],
    function: impl Fn(T) -> R,
) -> Vec<R> {
    let Some(last_index) = table.len().checked_sub(1) else {
        return indices.iter().map(|_| function(T::default())).collect();
    };
    let last_index = u32::try_from(last_index).unwrap_or(u32::MAX);
    let has_high_index = find_extremes(indices).is_some_and(|(_, highest)| highest > last_index);
    let limited_indices =
        has_high_index.then(|| map_values(indices, move |index| index.min(last_index)));
    let indices = limited_indices.as_deref().unwrap_or(indices);
    // SAFETY: each of `indices` is at most `last_index`, which is inside `table`.
    let read_element = |index: u32| function(unsafe { *table.get_unchecked(index as usize) });
    let mut results = Vec::with_capacity(indices.len());
    let (chunks, remainder) =
        results.spare_capacity_mut()[..indices.len()].as_chunks_mut::<UNROLL_COUNT>();
    let (index_chunks, remaining_indices) = indices.as_chunks::<UNROLL_COUNT>();
    let is_large = size_of_val(table) > MAX_CACHED_SIZE;
    for (chunk_index, (chunk, indices)) in chunks.iter_mut().zip(index_chunks).enumerate() {
        if is_large {
            prefetch_elements(table.as_ptr(), index_chunks.get(chunk_index + PREFETCH_CHUNK_COUNT));
        }
        for lane in 0..UNROLL_COUNT {
            chunk[lane].write(read_element(indices[lane]));
        }
    }
    for (result, &index) in remainder.iter_mut().zip(remaining_indices) {
        result.write(read_element(index));
    }
    // SAFETY: the loops initialized one element per index.
    unsafe { results.set_len(indices.len()) };
    results
}

/// Replaces the element of `table` at each of `indices` by `function` of it and the next of `values`.
#[inline(never)]
pub fn scatter_values<T: Copy, V: Copy>(
    table: &mut [T],
    indices: &[u32],
    values: &[V],
    mut function: impl FnMut(T, V) -> T,
) {
    let (first_element, is_large) = (table.as_ptr(), size_of_val(table) > MAX_CACHED_SIZE);
    let mut update_element = |index: u32, value: V| {
        let element = &mut table[index as usize];
        *element = function(*element, value);
    };
    let (value_chunks, remaining_values) = values[..indices.len()].as_chunks::<UNROLL_COUNT>();
    let (index_chunks, remaining_indices) = indices.as_chunks::<UNROLL_COUNT>();
    for (chunk_index, (indices, values)) in index_chunks.iter().zip(value_chunks).enumerate() {
        if is_large {
            prefetch_elements(first_element, index_chunks.get(chunk_index + PREFETCH_CHUNK_COUNT));
        }
        for lane in 0..UNROLL_COUNT {
            update_element(indices[lane], values[lane]);
        }
    }
    for (&index, &value) in remaining_indices.iter().zip(remaining_values) {
        update_element(index, value);
    }
}

#[inline(always)]
fn prefetch_elements<T>(first_element: *const T, indices: Option<&[u32; UNROLL_COUNT]>) {
    if let Some(indices) = indices {
        indices
            .iter()
            .for_each(|&index| prefetch_address(first_element.wrapping_add(index as usize)));
    }
}

/// Returns one bit per value of `values`, which is set where `predicate` holds.
pub fn pack_bits<A: Copy>(values: &[A], predicate: impl Fn(A) -> bool) -> BooleanBuffer {
    pack_flags(&map_values(values, move |value| u8::from(predicate(value))))
}

/// Packs `flags`, each 0 or 1. One multiplication moves eight of them into the top byte of a word.
pub(crate) fn pack_flags(flags: &[u8]) -> BooleanBuffer {
    let pack_byte =
        |flags| (u64::from_le_bytes(flags).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
    let (chunks, remainder) = flags.as_chunks::<8>();
    let mut bytes = map_values(chunks, pack_byte);
    if !remainder.is_empty() {
        bytes.push(remainder.iter().rev().fold(0, |byte, flag| byte << 1 | flag));
    }
    BooleanBuffer::new(Buffer::from_vec(bytes), 0, flags.len())
}

/// Replaces the element of `values` at each unset bit of `bits` by `replacement`.
#[multiversion(targets = "simd")]
pub(crate) fn replace_unset_values<T: Copy>(
    values: &mut [T],
    bits: &BooleanBuffer,
    replacement: T,
) {
    let ((chunks, remainder), words) = (values.as_chunks_mut::<64>(), bits.bit_chunks());
    for (chunk, word) in chunks.iter_mut().zip(words.iter()) {
        for (index, value) in chunk.iter_mut().enumerate() {
            *value = if word & 1 << index == 0 { replacement } else { *value };
        }
    }
    for (index, value) in remainder.iter_mut().enumerate() {
        *value = if words.remainder_bits() & 1 << index == 0 { replacement } else { *value };
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        // A `String` that is uninitialized or written twice fails when it is compared or dropped.
        #[test]
        fn map_and_zip_equal_the_iterators(values in vec(any::<u32>(), 0..200)) {
            let expected: Vec<_> = values.iter().map(u32::to_string).collect();
            prop_assert_eq!(&map_values(&values, |value| value.to_string()), &expected);
            let inverted = map_values(&values, |value| !value);
            prop_assert_eq!(zip_values(&values, &inverted, |left, right| (left & !right).to_string()), expected);
        }

        #[test]
        fn gather_equals_checked_indexing(
            table in vec(any::<u16>(), 0..20),
            indices in vec(prop_oneof![30 => 0..21_u32, 1 => any::<u32>()], 0..40),
        ) {
            let read_element = |&index: &u32| table.get(index as usize).or(table.last()).unwrap_or(&0).to_string();
            let expected: Vec<_> = indices.iter().map(read_element).collect();
            prop_assert_eq!(gather_values(&table, &indices, |value| value.to_string()), expected);
        }

        #[test]
        fn prefetching_scatter_equals_checked_indexing(indices in vec(0..=MAX_CACHED_SIZE as u32, 0..300)) {
            let mut table = vec![0_u8; MAX_CACHED_SIZE + 1];
            let mut expected = table.clone();
            scatter_values(&mut table, &indices, &indices, |count, _| count + 1);
            indices.iter().for_each(|&index| expected[index as usize] += 1);
            prop_assert!(table == expected);
        }
    }
}
