//! The wire forms of vectors and bitmaps.

use arrow::buffer::{BooleanBuffer, Buffer};
use bytes::Bytes;
use rumordb_segment::{PackedValues, compute_packed_length, pack_values};
use rumordb_types::{SqlError, SqlResult, SqlState};
use serde::{Deserialize, Serialize};

use crate::loops::{map_values, pack_flags, update_values};
use crate::selection::{count_set_bits, list_set_bits};
use crate::vector::{Bounds, IntegerVector};

/// An [`IntegerVector`] as bit-packed offsets from its lower bound.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedVector {
    length: usize,
    min: i128,
    max: i128,
    valid_rows: PackedBits,
    /// The lowest 32 bits of all offsets, then the next 32, and so on as far as the bounds need.
    limbs: Vec<Bytes>,
}

impl PackedVector {
    /// Packs `vector`.
    pub fn pack_vector(vector: &IntegerVector) -> Self {
        let Bounds { min, max } = vector.bounds;
        let pack_limb = |(shift, width): (u32, u32)| match shift {
            0 => pack_words(&vector.to_indices(min, 0), width),
            _ => pack_words(
                &map_values(&vector.replace_nulls(min), |value| {
                    (value.wrapping_sub(min) >> shift) as u32
                }),
                width,
            ),
        };
        let limbs = list_limbs(vector.bounds).map(pack_limb).map(Bytes::from).collect();
        Self {
            length: vector.length,
            min,
            max,
            valid_rows: PackedBits::pack_bits(&vector.find_valid_rows()),
            limbs,
        }
    }

    /// Unpacks a vector of `length` values.
    pub fn unpack_vector(&self, length: usize) -> SqlResult<IntegerVector> {
        if length != self.length {
            let message = format!("a packed vector has {} values, expected {length}", self.length);
            return Err(SqlError::new(SqlState::PROTOCOL_VIOLATION, message));
        }
        let bounds = Bounds::new(self.min, self.max.max(self.min));
        let unpack_limb = |(index, (shift, width)): (usize, (u32, u32))| {
            let bytes = self.limbs.get(index).map_or(&[][..], |bytes| bytes);
            Ok((shift, unpack_words(bytes, width, length)?))
        };
        let mut limbs =
            list_limbs(bounds).enumerate().map(unpack_limb).collect::<SqlResult<Vec<_>>>()?;
        let vector = match (i64::try_from(bounds.min), limbs.as_mut_slice()) {
            (_, []) => IntegerVector::repeat_value(Some(bounds.min), length),
            (Ok(base), [(_, offsets)]) => {
                let max_offset = bounds.get_span() as u32;
                let offsets = map_values(offsets, move |offset| max_offset.min(offset));
                IntegerVector::from_offsets(offsets, base, 1, max_offset)
            }
            (_, limbs) => {
                let mut values = vec![bounds.min; length];
                for &mut (shift, ref limb) in limbs {
                    update_values(&mut values, limb, |value, limb| {
                        value.wrapping_add(i128::from(limb) << shift)
                    });
                }
                IntegerVector::measure_lanes(values.into())
            }
        };
        Ok(vector.with_nulls(self.valid_rows.unpack_bits(length)?.map(Into::into)))
    }
}

/// Ascending values in the Elias-Fano code: about two bits each more than the logarithm of their
/// mean distance.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedSequence {
    first_value: u32,
    low_width: u32,
    /// The lowest `low_width` bits of each offset from `first_value`, without trailing zero bytes.
    low_bits: Bytes,
    /// For each offset, the bit at the sum of its index and its remaining bits.
    high_bits: Bytes,
}

impl PackedSequence {
    /// Packs `values`, which must not decrease.
    pub fn pack_values(values: &[u32]) -> Self {
        let first_value = values.first().copied().unwrap_or(0);
        let span = values.last().map_or(0, |last_value| last_value - first_value) as usize;
        let low_width = (span / values.len().max(1)).max(2).ilog2();
        let mask = !(u32::MAX << low_width);
        let mut low_bits =
            pack_words(&map_values(values, move |value| (value - first_value) & mask), low_width);
        low_bits
            .truncate(low_bits.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1));
        let mut flags = vec![0; values.len() + (span >> low_width)];
        for (index, high) in map_values(values, move |value| (value - first_value) >> low_width)
            .into_iter()
            .enumerate()
        {
            flags[index + high as usize] = 1;
        }
        let high_bits = Bytes::copy_from_slice(pack_flags(&flags).values());
        Self { first_value, low_width, low_bits: low_bits.into(), high_bits }
    }

    /// Unpacks the values.
    pub fn unpack_values(&self) -> SqlResult<Vec<u32>> {
        let (first_value, width) = (self.first_value, self.low_width.clamp(1, 31));
        let high_bits = Buffer::from(self.high_bits.clone());
        let mut values = list_set_bits(&BooleanBuffer::new(high_bits, 0, 8 * self.high_bits.len()));
        let byte_count = compute_packed_length(values.len(), width);
        let padding = vec![0; byte_count.saturating_sub(self.low_bits.len())];
        let low_bits = [&self.low_bits[..], &padding].concat();
        values.iter_mut().enumerate().for_each(|(index, value)| *value -= index as u32);
        let lows = unpack_words(&low_bits, width, values.len())?;
        update_values(&mut values, &lows, move |high, low| {
            first_value.wrapping_add(high << width | low)
        });
        Ok(values)
    }
}

/// A bitmap, which takes no space if all of its bits are set.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedBits(Option<Bytes>);

impl PackedBits {
    /// Packs `bits`.
    pub fn pack_bits(bits: &BooleanBuffer) -> Self {
        if count_set_bits(bits) < bits.len() { Self::copy_bits(bits) } else { Self(None) }
    }

    /// Packs `bits` as bytes, even if all are set.
    pub(crate) fn copy_bits(bits: &BooleanBuffer) -> Self {
        Self(Some(Bytes::copy_from_slice(&bits.sliced()[..bits.len().div_ceil(8)])))
    }

    /// Unpacks a bitmap of `length` bits. Returns `None` if all are set.
    pub fn unpack_bits(&self, length: usize) -> SqlResult<Option<BooleanBuffer>> {
        let Some(bytes) = &self.0 else { return Ok(None) };
        check_byte_count(bytes, length.div_ceil(8))?;
        Ok(Some(BooleanBuffer::new(Buffer::from(bytes.clone()), 0, length)))
    }
}

/// Iterates over the first bit and the bit count of each limb of the offsets in `bounds`.
fn list_limbs(bounds: Bounds) -> impl Iterator<Item = (u32, u32)> {
    let width = u128::BITS - bounds.get_span().leading_zeros();
    (0..width).step_by(32).map(move |shift| (shift, (width - shift).min(32)))
}

fn pack_words(values: &[u32], width: u32) -> Vec<u8> {
    let mut bytes = Vec::new();
    pack_values(values, width, &mut bytes);
    bytes
}

fn unpack_words(mut bytes: &[u8], width: u32, length: usize) -> SqlResult<Vec<u32>> {
    check_byte_count(bytes, compute_packed_length(length, width))?;
    Ok(PackedValues::take_from(&mut bytes, length, width)?.collect_values(length).0)
}

fn check_byte_count(bytes: &[u8], expected_byte_count: usize) -> SqlResult<()> {
    if bytes.len() == expected_byte_count {
        return Ok(());
    }
    let message =
        format!("packed values have {} bytes, expected {expected_byte_count}", bytes.len());
    Err(SqlError::new(SqlState::PROTOCOL_VIOLATION, message))
}
