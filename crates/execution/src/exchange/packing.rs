//! The integer codes of the exchange's wire format.

use rumordb_kernels::{map_values, zip_values};
use rumordb_segment::{OffsetPacker, PackedValues, compute_bit_width};
use rumordb_types::{SqlError, SqlResult, SqlState};

/// Packing pads to 64 bytes, so fewer values than this are written as varints.
const MIN_PACKED_COUNT: usize = 32;

/// Appends `value` in LEB128.
pub fn write_varint(mut value: u64, output: &mut Vec<u8>) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Appends `bytes` with their length.
pub fn write_bytes(bytes: &[u8], output: &mut Vec<u8>) {
    write_varint(bytes.len() as u64, output);
    output.extend_from_slice(bytes);
}

/// Appends `values` as `base + offset * step`, with the offsets packed at the least bit width.
pub fn write_integers(values: &[i64], output: &mut Vec<u8>) {
    let packer @ OffsetPacker { base, step, max_offset } = OffsetPacker::for_values(values);
    write_varint((base << 1 ^ base >> 63) as u64, output);
    write_varint(step, output);
    write_varint(compute_bit_width(max_offset).into(), output);
    if values.len() >= MIN_PACKED_COUNT {
        packer.pack_offsets(values, output);
    } else if max_offset > 0 {
        values.iter().for_each(|value| write_varint(value.abs_diff(base) / step, output));
    }
}

/// Reads what the functions of this module wrote.
pub struct Reader<'a> {
    remaining: &'a [u8],
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { remaining: bytes }
    }

    pub fn read_slice(&mut self, length: usize) -> SqlResult<&'a [u8]> {
        self.remaining.split_off(..length).ok_or_else(build_format_error)
    }

    pub fn read_varint(&mut self) -> SqlResult<u64> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.read_slice(1)?[0];
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(build_format_error())
    }

    /// Reads a varint that must not exceed `limit`.
    pub fn read_length(&mut self, limit: usize) -> SqlResult<usize> {
        let length = usize::try_from(self.read_varint()?).ok();
        length.filter(|&length| length <= limit).ok_or_else(build_format_error)
    }

    pub fn read_bytes(&mut self) -> SqlResult<&'a [u8]> {
        let length = self.read_length(usize::MAX)?;
        self.read_slice(length)
    }

    /// Reads `count` values of [`write_integers`], and applies `convert` to each.
    pub fn read_integers<T>(
        &mut self,
        count: usize,
        convert: impl Fn(i64) -> T,
    ) -> SqlResult<Vec<T>> {
        let zigzag_base = self.read_varint()?;
        let base = zigzag_base >> 1 ^ (zigzag_base & 1).wrapping_neg();
        let step = self.read_varint()?;
        let bit_width = self.read_length(64)? as u32;
        let decode = |offset: u64| convert(base.wrapping_add(offset.wrapping_mul(step)) as i64);
        if count < MIN_PACKED_COUNT && bit_width > 0 {
            return (0..count).map(|_| self.read_varint().map(&decode)).collect();
        }
        let low_limb = self.read_limb(count, bit_width.min(32))?;
        if bit_width <= 32 {
            return Ok(map_values(&low_limb, |low| decode(low.into())));
        }
        let high_limb = self.read_limb(count, bit_width - 32)?;
        Ok(zip_values(&low_limb, &high_limb, |low, high| {
            decode(u64::from(high) << 32 | u64::from(low))
        }))
    }

    fn read_limb(&mut self, count: usize, bit_width: u32) -> SqlResult<Vec<u32>> {
        let packed = PackedValues::take_from(&mut self.remaining, count, bit_width)
            .map_err(|_| build_format_error())?;
        let mut limb = vec![0; count];
        packed.unpack_values(&mut limb);
        Ok(limb)
    }
}

pub fn build_format_error() -> SqlError {
    SqlError::new(SqlState::DATA_CORRUPTED, "a batch of an exchange is malformed")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn integers_round_trip(values: Vec<i64>, shift in 0..64u32, step in 1..100i64) {
            let values: Vec<_> = values.iter().map(|value| (value >> shift).wrapping_mul(step)).collect();
            let mut encoded = Vec::new();
            write_integers(&values, &mut encoded);
            let mut reader = Reader::new(&encoded);
            prop_assert_eq!(reader.read_integers(values.len(), |value| value).unwrap(), values);
            prop_assert!(reader.remaining.is_empty());
        }
    }

    #[test]
    fn whole_seconds_take_the_bits_of_their_count() {
        let values: Vec<i64> =
            (0..1024).map(|second| (1_800_000_000 + second) * 1_000_000).collect();
        let mut encoded = Vec::new();
        write_integers(&values, &mut encoded);
        assert!(encoded.len() <= 1024 * 10 / 8 + 16, "{} bytes", encoded.len());
    }
}
