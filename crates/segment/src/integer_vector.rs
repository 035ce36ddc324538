//! Frame-of-reference coding of one vector: value = minimum + offset * step.
//!
//! The step is the greatest common divisor of the differences, which removes the unused digits of
//! timestamps in whole seconds and of round prices. A page holds the validity bitmap if only some
//! rows are NULL, then the lower 32 bits of the offsets, then their remaining bits.
//!
//! The kernels use `for` loops: an iterator's `fold` is compiled without their target features.

use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use multiversion::multiversion;
use rumordb_types::SqlResult;
use serde::{Deserialize, Serialize};

use crate::bit_packing::{PackedValues, compute_bit_width, pack_values, take_bytes};
use crate::check_integrity;
use crate::footer::VectorDescriptor;
use crate::page::PageLocation;

/// The number of values from which the first candidate for the step is computed.
const STEP_SAMPLE_SIZE: usize = 16;

/// The meaning of a vector's offsets: value = `base` + offset * `step`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OffsetFrame {
    /// The lowest value.
    pub base: i64,
    /// The difference between the values of consecutive offsets.
    pub step: u64,
    /// The highest offset.
    pub max_offset: u32,
}

impl OffsetFrame {
    /// Returns the frame with the fewest offsets that has all `values`, and the offset of each.
    /// Returns `None` if there is no value, or if an offset needs over 32 bits.
    pub fn encode_values(values: &[i64]) -> Option<(Self, Vec<u32>)> {
        let OffsetPacker { base, step, max_offset } = OffsetPacker::for_values(values);
        let max_offset = u32::try_from(max_offset).ok().filter(|_| !values.is_empty())?;
        let mut offsets = vec![0; values.len()];
        compute_offset_halves(values, base, ExactDivisor::new(step), 0, &mut offsets);
        Some((Self { base, step, max_offset }, offsets))
    }
}

/// Packs values as offsets of any width: value = `base` + offset * `step`.
#[derive(Clone, Copy, Debug)]
pub struct OffsetPacker {
    /// The lowest value.
    pub base: i64,
    /// The greatest common divisor of the differences between the values.
    pub step: u64,
    /// The highest offset.
    pub max_offset: u64,
}

impl OffsetPacker {
    /// Returns the packer with the fewest offsets that has all `values`.
    pub fn for_values(values: &[i64]) -> Self {
        Self::for_bounds(values, if values.is_empty() { (0, 0) } else { find_bounds(values) })
    }

    fn for_bounds(values: &[i64], (base, maximum): (i64, i64)) -> Self {
        let step = find_step(values, base, maximum.abs_diff(base));
        Self { base, step, max_offset: maximum.abs_diff(base) / step }
    }

    /// Appends the lower 32 bits of the offsets of all `values`, and then any higher bits.
    pub fn pack_offsets(&self, values: &[i64], output: &mut Vec<u8>) {
        let (width, mut halves) = (compute_bit_width(self.max_offset), vec![0; values.len()]);
        for shift in (0..width).step_by(32) {
            compute_offset_halves(
                values,
                self.base,
                ExactDivisor::new(self.step),
                shift,
                &mut halves,
            );
            pack_values(&halves, (width - shift).min(32), output);
        }
    }
}

/// Appends the page of `values` to `output`, and returns its descriptor without a location.
/// Overwrites `values`. The offset of a NULL is zero.
pub fn encode_vector(
    values: &mut [i64],
    nulls: Option<&NullBuffer>,
    output: &mut Vec<u8>,
) -> VectorDescriptor {
    let null_count = nulls.map_or(0, NullBuffer::null_count) as u16;
    let nulls = nulls.filter(|_| null_count > 0);
    if let Some(nulls) = nulls {
        let valid_value = nulls.valid_indices().next().map_or(0, |index| values[index]);
        fill_nulls(values, nulls, valid_value);
    }
    let (minimum, maximum) = find_bounds(values);
    if let Some(nulls) = nulls {
        fill_nulls(values, nulls, minimum);
    }
    let packer @ OffsetPacker { step, max_offset, .. } =
        OffsetPacker::for_bounds(values, (minimum, maximum));
    let vector =
        VectorDescriptor { page: PageLocation::default(), null_count, minimum, step, max_offset };

    if let Some(nulls) = nulls.filter(|_| vector.has_bitmap(values.len())) {
        output.extend_from_slice(&nulls.inner().sliced()[..values.len().div_ceil(8)]);
    }
    packer.pack_offsets(values, output);
    vector
}

impl VectorDescriptor {
    pub fn get_maximum(&self) -> i64 {
        self.get_value(self.max_offset)
    }

    /// Returns the value of `offset`.
    #[inline(always)]
    pub fn get_value(&self, offset: u64) -> i64 {
        self.minimum.wrapping_add(offset.wrapping_mul(self.step) as i64)
    }

    fn get_widths(&self) -> (u32, u32) {
        let width = compute_bit_width(self.max_offset);
        (width.min(32), width.saturating_sub(32))
    }

    fn has_bitmap(&self, row_count: usize) -> bool {
        (1..row_count).contains(&self.null_count.into())
    }
}

/// The parts of a page of offsets.
pub struct OffsetPage<'a> {
    vector: &'a VectorDescriptor,
    row_count: usize,
    bitmap: Option<&'a [u8]>,
    low_halves: PackedValues<'a>,
    high_halves: PackedValues<'a>,
}

impl<'a> OffsetPage<'a> {
    pub fn parse_page(
        vector: &'a VectorDescriptor,
        row_count: usize,
        mut page: &'a [u8],
    ) -> SqlResult<Self> {
        let (low_width, high_width) = vector.get_widths();
        let has_bitmap = vector.has_bitmap(row_count);
        Ok(Self {
            vector,
            row_count,
            bitmap: has_bitmap.then(|| take_bytes(&mut page, row_count.div_ceil(8))).transpose()?,
            low_halves: PackedValues::take_from(&mut page, row_count, low_width)?,
            high_halves: PackedValues::take_from(&mut page, row_count, high_width)?,
        })
    }

    /// Returns the lower 32 bits of each offset.
    pub fn collect_offsets(&self) -> SqlResult<Vec<u32>> {
        let (offsets, max_offset) = self.low_halves.collect_values(self.row_count);
        self.check_offset(max_offset).map(|()| offsets)
    }

    fn check_offset(&self, offset: u32) -> SqlResult<()> {
        check_integrity(u64::from(offset) <= self.vector.max_offset, "an offset is out of range")
    }

    /// Writes each value. `scratch` has the length of `output`.
    pub fn unpack_integers(&self, output: &mut [i64], scratch: &mut [u32]) -> SqlResult<()> {
        self.check_offset(self.low_halves.unpack_values(scratch))?;
        scale_offsets(scratch, self.vector, output);
        if self.vector.get_widths().1 > 0 {
            self.high_halves.unpack_values(scratch);
            add_multiples(scratch, self.vector.step << 32, output);
        }
        Ok(())
    }

    /// Returns the value of the row at `index` of the vector.
    pub fn get_integer(&self, index: usize) -> Option<i64> {
        let is_valid = match self.bitmap {
            Some(bitmap) => arrow::util::bit_util::get_bit(bitmap, index),
            None => self.vector.null_count == 0,
        };
        let [low, high] = [self.low_halves, self.high_halves].map(|half| half.get_value(index));
        is_valid.then(|| self.vector.get_value(u64::from(high) << 32 | u64::from(low)))
    }

    pub fn get_validity(&self) -> Option<NullBuffer> {
        match self.bitmap {
            Some(bitmap) => {
                Some(BooleanBuffer::new(Buffer::from(bitmap), 0, self.row_count).into())
            }
            None => (self.vector.null_count > 0).then(|| NullBuffer::new_null(self.row_count)),
        }
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
fn scale_offsets(offsets: &[u32], vector: &VectorDescriptor, output: &mut [i64]) {
    for (value, &offset) in output.iter_mut().zip(offsets) {
        *value = vector.get_value(offset.into());
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
fn add_multiples(multipliers: &[u32], step: u64, output: &mut [i64]) {
    for (value, &multiplier) in output.iter_mut().zip(multipliers) {
        *value = value.wrapping_add(u64::from(multiplier).wrapping_mul(step) as i64);
    }
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn fill_nulls(values: &mut [i64], nulls: &NullBuffer, replacement: i64) {
    for (chunk, bits) in values.chunks_mut(64).zip(nulls.inner().bit_chunks().iter_padded()) {
        for (index, value) in chunk.iter_mut().enumerate() {
            *value = if bits >> index & 1 == 1 { *value } else { replacement };
        }
    }
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn find_bounds(values: &[i64]) -> (i64, i64) {
    let (mut minimum, mut maximum) = (i64::MAX, i64::MIN);
    for &value in values {
        minimum = minimum.min(value);
        maximum = maximum.max(value);
    }
    (minimum, maximum)
}

/// Returns the greatest common divisor of the differences from `minimum`, or 1 if all are zero.
fn find_step(values: &[i64], minimum: i64, range: u64) -> u64 {
    let differences = values.iter().map(|value| value.abs_diff(minimum));
    let mut step = differences.clone().take(STEP_SAMPLE_SIZE).fold(range, compute_gcd).max(1);
    while step > 1 {
        let divisor = ExactDivisor::new(step);
        let max_offset = range / step;
        if find_max_quotient(values, minimum, divisor) <= max_offset {
            break;
        }
        let outlier = differences.clone().find(|&value| divisor.divide_value(value) > max_offset);
        step = compute_gcd(step, outlier.unwrap_or(1));
    }
    step
}

#[multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
fn find_max_quotient(values: &[i64], minimum: i64, divisor: ExactDivisor) -> u64 {
    let mut maximum = 0;
    for value in values {
        maximum = divisor.divide_value(value.wrapping_sub(minimum) as u64).max(maximum);
    }
    maximum
}

/// Writes the 32 bits of each value's offset that start at bit `shift`.
#[multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
fn compute_offset_halves(
    values: &[i64],
    minimum: i64,
    step: ExactDivisor,
    shift: u32,
    output: &mut [u32],
) {
    for (half, value) in output.iter_mut().zip(values) {
        *half = (step.divide_value(value.wrapping_sub(minimum) as u64) >> shift) as u32;
    }
}

fn compute_gcd(mut first: u64, mut second: u64) -> u64 {
    while first != 0 {
        (first, second) = (second % first, first);
    }
    second
}

/// Division by multiplication with the inverse modulo 2^64.
#[derive(Clone, Copy)]
struct ExactDivisor {
    odd_part_inverse: u64,
    trailing_zero_count: u32,
}

impl ExactDivisor {
    fn new(divisor: u64) -> Self {
        let odd_part = divisor >> divisor.trailing_zeros();
        // Newton's iteration doubles the number of correct bits, from three.
        let odd_part_inverse = (0..5).fold(odd_part, |inverse, _| {
            inverse.wrapping_mul(2_u64.wrapping_sub(odd_part.wrapping_mul(inverse)))
        });
        Self { odd_part_inverse, trailing_zero_count: divisor.trailing_zeros() }
    }

    /// Returns the quotient of a multiple of the divisor, and more than `u64::MAX / divisor` for
    /// any other `value`.
    #[inline(always)]
    fn divide_value(self, value: u64) -> u64 {
        value.wrapping_mul(self.odd_part_inverse).rotate_right(self.trailing_zero_count)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn step_is_the_greatest_common_divisor(
            base: i64,
            factor in prop_oneof![1_i64..2_000_000, any::<i64>()],
            multipliers in prop::collection::vec(prop_oneof![9 => Just(0), 1 => -50_i64..50], 1..80),
        ) {
            let values: Vec<i64> =
                multipliers.iter().map(|value| base.wrapping_add(value.wrapping_mul(factor))).collect();
            let mut encoded = Vec::new();
            let vector = encode_vector(&mut values.clone(), None, &mut encoded);
            let differences = values.iter().map(|value| value.abs_diff(values[0]));
            prop_assert_eq!(vector.step, differences.fold(0, compute_gcd).max(1));
            let page = OffsetPage::parse_page(&vector, values.len(), &encoded).unwrap();
            let decoded: Vec<i64> = (0..values.len()).filter_map(|index| page.get_integer(index)).collect();
            prop_assert_eq!(decoded, values);
        }
    }
}
