//! Bit packing of 32-bit values in 16 interleaved lanes.
//!
//! Value `index` belongs to lane `index % 16`. Each lane is a stream of little-endian 32-bit
//! words, and the words of the 16 lanes alternate. All lanes need the same shift at the same time,
//! so one loop with a variable width compiles to vector instructions. Input needs no alignment,
//! and a list of any length is padded by less than 64 bytes.

use std::mem::MaybeUninit;

use multiversion::multiversion;
use rumordb_types::SqlResult;

use crate::{build_corruption_error, prefetch_address};

const LANE_COUNT: usize = 16;
const WORD_GROUP_LENGTH: usize = 4 * LANE_COUNT;

type Lanes = [u32; LANE_COUNT];

/// Returns the number of bits that `maximum` needs.
pub fn compute_bit_width(maximum: u64) -> u32 {
    u64::BITS - maximum.leading_zeros()
}

/// Appends `values` as their minimum, a bit width and the packed differences from the minimum.
/// Leaves those differences in `values`.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub fn pack_frame(values: &mut [u32], output: &mut Vec<u8>) {
    let mut minimum = u32::MAX;
    for &value in values.iter() {
        minimum = minimum.min(value);
    }
    let mut set_bits = 0;
    for value in values.iter_mut() {
        *value -= minimum;
        set_bits |= *value;
    }
    let width = compute_bit_width(set_bits.into());
    output.extend(minimum.to_le_bytes());
    output.push(width as u8);
    pack_values(values, width, output);
}

/// Fills `output` from a frame that [`pack_frame`] wrote, and advances `input` past it.
pub fn unpack_frame(input: &mut &[u8], output: &mut [u32]) -> SqlResult<()> {
    let minimum = u32::from_le_bytes(take_array(input)?);
    let [width] = take_array(input)?;
    PackedValues::take_from(input, output.len(), width.into())?.unpack_values(output);
    if minimum != 0 {
        output.iter_mut().for_each(|value| *value = value.wrapping_add(minimum));
    }
    Ok(())
}

/// Appends `values`, each of which must fit in `width` bits.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub fn pack_values(values: &[u32], width: u32, output: &mut Vec<u8>) {
    if width == 0 {
        return;
    }
    let (groups, remainder) = values.as_chunks::<LANE_COUNT>();
    let mut last_group = [0; LANE_COUNT];
    last_group[..remainder.len()].copy_from_slice(remainder);
    let (start, length) = (output.len(), compute_packed_length(values.len(), width));
    // The last group writes its overflow, which may be empty, into one more word group.
    output.resize(start + length + WORD_GROUP_LENGTH, 0);
    let word_groups = output[start..].as_chunks_mut::<WORD_GROUP_LENGTH>().0;
    for index in 0..values.len().div_ceil(LANE_COUNT) {
        let group = *groups.get(index).unwrap_or(&last_group);
        let (word_index, shift) = (index * width as usize / 32, index as u32 * width % 32);
        let (mut low, mut high): (Lanes, Lanes) = (bytemuck::cast(word_groups[word_index]), group);
        for lane in 0..LANE_COUNT {
            low[lane] |= group[lane] << shift;
            high[lane] = group[lane] >> 1 >> (31 - shift);
        }
        word_groups[word_index] = bytemuck::cast(low);
        word_groups[word_index + 1] = bytemuck::cast(high);
    }
    output.truncate(start + length);
}

/// Returns the number of bytes that [`pack_values`] writes for `count` values of `width` bits.
pub fn compute_packed_length(count: usize, width: u32) -> usize {
    count
        .div_ceil(LANE_COUNT)
        .saturating_mul(width as usize)
        .div_ceil(32)
        .saturating_mul(WORD_GROUP_LENGTH)
}

/// Values that [`pack_values`] wrote.
#[derive(Clone, Copy)]
pub struct PackedValues<'a> {
    word_groups: &'a [[u8; WORD_GROUP_LENGTH]],
    width: u32,
}

impl<'a> PackedValues<'a> {
    /// Takes `count` values of `width` bits from the start of `input`.
    pub fn take_from(input: &mut &'a [u8], count: usize, width: u32) -> SqlResult<Self> {
        crate::check_integrity(width <= 32, "a bit width exceeds 32")?;
        let length = compute_packed_length(count, width);
        Ok(Self { word_groups: take_bytes(input, length)?.as_chunks().0, width })
    }

    /// Writes the first `output.len()` values and returns their maximum.
    pub fn unpack_values(self, output: &mut [u32]) -> u32 {
        self.store_values(output, |value| value)
    }

    /// Returns the first `count` values and their maximum.
    pub fn collect_values(self, count: usize) -> (Vec<u32>, u32) {
        let mut values = Vec::with_capacity(count);
        let maximum =
            self.store_values(&mut values.spare_capacity_mut()[..count], MaybeUninit::new);
        // SAFETY: `store_values` has initialized `count` elements.
        unsafe { values.set_len(count) };
        (values, maximum)
    }

    /// Sets every element of `output` to `convert` of its value, and returns the highest value.
    fn store_values<T>(self, output: &mut [T], convert: impl Fn(u32) -> T + Copy) -> u32 {
        if self.word_groups.is_empty() {
            output.fill_with(|| convert(0));
            return 0;
        }
        let (groups, remainder) = output.as_chunks_mut::<LANE_COUNT>();
        let mut maximum = unpack_groups(self.word_groups, self.width, groups, convert);
        for (element, index) in remainder.iter_mut().zip(groups.len() * LANE_COUNT..) {
            let value = self.get_value(index);
            (*element, maximum) = (convert(value), maximum.max(value));
        }
        maximum
    }

    /// Returns the value at `index`, which must be below the count.
    pub fn get_value(self, index: usize) -> u32 {
        let bit_index = index / LANE_COUNT * self.width as usize;
        let read_word = |group_index: usize| {
            self.word_groups.get(group_index).map_or(0, |group| {
                u64::from(u32::from_le_bytes(group.as_chunks().0[index % LANE_COUNT]))
            })
        };
        let words = read_word(bit_index / 32) | read_word(bit_index / 32 + 1) << 32;
        (words >> (bit_index % 32) & ((1 << self.width) - 1)) as u32
    }
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn unpack_groups<T, F: Fn(u32) -> T>(
    word_groups: &[[u8; WORD_GROUP_LENGTH]],
    width: u32,
    output: &mut [[T; LANE_COUNT]],
    convert: F,
) -> u32 {
    let mask = u32::MAX >> (32 - width);
    let mut maxima = [0; LANE_COUNT];
    for (index, group) in output.iter_mut().enumerate() {
        let bit_index = index * width as usize;
        // The page of the next vector follows. The processor's prefetcher loses a stream that short.
        prefetch_address(word_groups.as_ptr_range().end.wrapping_add(bit_index / 32));
        let low: Lanes = bytemuck::cast(word_groups[bit_index / 32]);
        // If the values end in the low words, the mask removes whatever is read here.
        let high: Lanes = bytemuck::cast(word_groups[(bit_index + width as usize - 1) / 32]);
        let shift = (bit_index % 32) as u32;
        for lane in 0..LANE_COUNT {
            let value = (low[lane] >> shift | high[lane] << 1 << (31 - shift)) & mask;
            (group[lane], maxima[lane]) = (convert(value), maxima[lane].max(value));
        }
    }
    maxima.into_iter().max().unwrap_or(0)
}

/// Takes `length` bytes from the start of `input`.
pub fn take_bytes<'a>(input: &mut &'a [u8], length: usize) -> SqlResult<&'a [u8]> {
    input.split_off(..length).ok_or_else(|| build_corruption_error("a page is too short"))
}

/// Takes `LENGTH` bytes from the start of `input`.
pub fn take_array<const LENGTH: usize>(input: &mut &[u8]) -> SqlResult<[u8; LENGTH]> {
    Ok(take_bytes(input, LENGTH)?.as_chunks().0[0])
}

#[cfg(target_endian = "big")]
compile_error!("packed words are cast from little-endian bytes");

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn values_round_trip_at_every_width(
            width in 0_u32..=32,
            mut values in prop::collection::vec(any::<u32>(), 0..700),
        ) {
            values.iter_mut().for_each(|value| *value = value.unbounded_shr(32 - width));
            // The first byte misaligns the packed words.
            let mut encoded = vec![0];
            pack_values(&values, width, &mut encoded);
            let mut input = &encoded[1..];
            let packed = PackedValues::take_from(&mut input, values.len(), width).unwrap();
            prop_assert!(input.is_empty());
            let mut decoded = vec![1; values.len()];
            let maximum = packed.unpack_values(&mut decoded);
            prop_assert_eq!(maximum, values.iter().copied().max().unwrap_or(0));
            prop_assert_eq!(&decoded, &values);
            prop_assert!((0..values.len()).all(|index| packed.get_value(index) == values[index]));
        }
    }
}
