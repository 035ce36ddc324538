//! The 128 bits that identify a join key other than one integer.
//!
//! The hash that finds a key's partition is not cryptographic, so a client can construct keys that
//! share it. The *check word* tells such keys apart. For a short key, such as a UUID, two integers or
//! a text of up to 15 bytes, it is the key's own bytes. For a longer key it is a BLAKE3 digest.

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray};
use arrow::datatypes::{DataType, Decimal128Type, Int64Type, ToByteSlice};
use itertools::Itertools;
use rumordb_types::{SqlError, SqlResult};

const WORD_LENGTH: usize = size_of::<u128>();
/// Set in every digest. The highest byte of a short key of variable length is that length instead.
const DIGEST_FLAG: u128 = 1 << 127;

/// Proves that a requester and an owner have equal lists of keys.
pub(super) type Checksum = [u8; blake3::OUT_LEN];

pub(super) fn compute_checksum(words: &(impl ToByteSlice + ?Sized)) -> Checksum {
    blake3::hash(words.to_byte_slice()).into()
}

/// The values of one part of a key.
enum KeyPart<'a> {
    Fixed { bytes: &'a [u8], width: usize },
    Variable(BinaryArray),
}

impl<'a> KeyPart<'a> {
    fn from_array(array: &'a ArrayRef) -> SqlResult<Self> {
        let (bytes, width) = match array.data_type() {
            DataType::Int64 => (array.as_primitive::<Int64Type>().values().to_byte_slice(), 8),
            DataType::Decimal128(..) => {
                (array.as_primitive::<Decimal128Type>().values().to_byte_slice(), 16)
            }
            &DataType::FixedSizeBinary(width) => {
                (array.as_fixed_size_binary().value_data(), width as usize)
            }
            DataType::Utf8 => return Ok(Self::Variable(array.as_string().clone().into())),
            DataType::Binary => return Ok(Self::Variable(array.as_binary().clone())),
            other => return Err(SqlError::internal(format!("a lookup key has the type {other}"))),
        };
        Ok(Self::Fixed { bytes, width })
    }

    /// Appends the value at `row`, with its length unless the end of the key implies that.
    fn append_value(&self, row: usize, is_last_part: bool, output: &mut Vec<u8>) {
        match self {
            Self::Fixed { bytes, width } => output.extend(&bytes[row * width..][..*width]),
            Self::Variable(values) => {
                if !is_last_part {
                    output.extend(values.value_length(row).to_le_bytes());
                }
                output.extend(values.value(row));
            }
        }
    }
}

/// Returns the check word of each row of `columns`, whose integers must have 64 bits.
pub(super) fn compute_check_words(columns: &[ArrayRef]) -> SqlResult<Vec<u128>> {
    let parts: Vec<_> = columns.iter().map(KeyPart::from_array).try_collect()?;
    let has_fixed_length = parts.iter().all(|part| matches!(part, KeyPart::Fixed { .. }));
    let max_exact_length = if has_fixed_length { WORD_LENGTH } else { WORD_LENGTH - 1 };
    let mut key = Vec::new();
    let compute_word = |row| {
        key.clear();
        for (index, part) in parts.iter().enumerate() {
            part.append_value(row, index + 1 == parts.len(), &mut key);
        }
        if key.len() > max_exact_length {
            return u128::from_le_bytes(compute_checksum(&key[..]).as_chunks().0[0]) | DIGEST_FLAG;
        }
        let mut word = [0; WORD_LENGTH];
        word[WORD_LENGTH - 1] = key.len() as u8;
        word[..key.len()].copy_from_slice(&key);
        u128::from_le_bytes(word)
    };
    Ok((0..columns[0].len()).map(compute_word).collect())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{FixedSizeBinaryArray, Int64Array, StringArray};

    use super::*;

    fn build_texts<'a>(texts: impl IntoIterator<Item = &'a String>) -> ArrayRef {
        Arc::new(StringArray::from_iter_values(texts))
    }

    #[test]
    fn short_keys_are_their_own_check_words() {
        let uuids = FixedSizeBinaryArray::try_from_iter([[1; 16], [0xff; 16]].into_iter()).unwrap();
        assert_eq!(compute_check_words(&[Arc::new(uuids.slice(1, 1))]).unwrap(), [u128::MAX]);
        let integers = [3, 5].map(|value| Arc::new(Int64Array::from(vec![value])) as ArrayRef);
        assert_eq!(compute_check_words(&integers).unwrap(), [5 << 64 | 3]);
    }

    #[test]
    fn keys_that_differ_in_padding_or_in_a_boundary_have_different_check_words() {
        let texts = (0..20).flat_map(|length| ["\0", "\u{1}"].map(|text| text.repeat(length)));
        let texts = texts.dedup().collect_vec();
        assert!(compute_check_words(&[build_texts(&texts)]).unwrap().iter().all_unique());
        let (left, right): (Vec<_>, Vec<_>) = texts.iter().cartesian_product(&texts).unzip();
        let words = compute_check_words(&[build_texts(left), build_texts(right)]).unwrap();
        assert!(words.iter().all_unique());
    }
}
