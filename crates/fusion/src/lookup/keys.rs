//! The forms in which keys travel and are matched.
//!
//! One integer is represented by its hash, which is a bijection. Any other key, such as a text, a UUID
//! or several columns, is represented by a *fingerprint*: its hash, which orders and locates it, and its
//! [check word](super::check_words), which identifies it.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Int64Array};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::datatypes::ToByteSlice;
use bytes::Bytes;
use itertools::Itertools;
use rumordb_kernels::{IntegerVector, gather_values, list_set_bits, map_values};
use rumordb_segment::{decode_hashes, encode_hashes, sort_hashes};
use rumordb_types::SqlResult;
use rumordb_types::hash::{hash_bytes, hash_columns};
use serde::{Deserialize, Serialize};

use super::check_words::compute_check_words;
use crate::scan::IntegerExpression;
use crate::specification::{Dimension, fits_64_bits};
use crate::wire::build_protocol_error;

const FINGERPRINT_LENGTH: usize = size_of::<u64>() + size_of::<u128>();

/// Join keys in a form whose equality is that of the keys.
#[derive(Clone, Debug)]
pub(super) enum Keys {
    /// The hashes of integers.
    Hashes(ScalarBuffer<u64>),
    /// The hashes and the check words of other keys.
    Fingerprints(ScalarBuffer<u64>, ScalarBuffer<u128>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum EncodedKeys {
    /// Lists of ascending hashes, compressed as a segment's dictionary stores them.
    Hashes(Bytes),
    /// All hashes, and then all check words.
    Fingerprints(Bytes),
}

impl Keys {
    /// Converts one column for each part of the key. The result for a NULL is unspecified.
    ///
    /// If the whole key finds the partition, the hashes are those that find it.
    pub fn from_columns(dimension: &Dimension, columns: &[ArrayRef]) -> SqlResult<Self> {
        let distribution_hashes = compute_distribution_hashes(dimension, columns)?;
        if matches!(columns, [column] if fits_64_bits(column.data_type())) {
            return Ok(Self::Hashes(distribution_hashes.into()));
        }
        let columns: Vec<_> = columns.iter().map(widen_integers).try_collect()?;
        let check_words = compute_check_words(&columns)?;
        let hashes = match is_distributed_by_key(dimension) {
            true => distribution_hashes,
            false => map_values(&check_words, |word| hash_bytes(&word.to_le_bytes())),
        };
        Ok(Self::Fingerprints(hashes.into(), check_words.into()))
    }

    pub fn get_hashes(&self) -> &ScalarBuffer<u64> {
        let (Self::Hashes(hashes) | Self::Fingerprints(hashes, _)) = self;
        hashes
    }

    /// Returns the check words. Integers have none.
    pub fn get_check_words(&self) -> &[u128] {
        if let Self::Fingerprints(_, check_words) = self { check_words } else { &[] }
    }

    pub fn get_count(&self) -> usize {
        self.get_hashes().len()
    }

    pub fn get_byte_count(&self) -> usize {
        size_of_val(&self.get_hashes()[..]) + size_of_val(self.get_check_words())
    }

    pub fn take_keys(&self, indices: &[u32]) -> Self {
        let hashes = gather_values(self.get_hashes(), indices, |hash| hash).into();
        self.replace_keys(hashes, |words| gather_values(words, indices, |word| word).into())
    }

    pub fn slice_keys(&self, range: Range<usize>) -> Self {
        let hashes = self.get_hashes().slice(range.start, range.len());
        self.replace_keys(hashes, |words| words.slice(range.start, range.len()))
    }

    pub fn concatenate_keys(dimension: &Dimension, pieces: &[Self]) -> Self {
        let hashes = pieces.iter().map(|keys| &keys.get_hashes()[..]).collect_vec().concat();
        let check_words = pieces.iter().map(Self::get_check_words).collect_vec().concat();
        Self::from_parts(dimension, hashes, check_words)
    }

    pub fn from_parts(dimension: &Dimension, hashes: Vec<u64>, check_words: Vec<u128>) -> Self {
        match dimension.has_integer_key() {
            true => Self::Hashes(hashes.into()),
            false => Self::Fingerprints(hashes.into(), check_words.into()),
        }
    }

    /// Returns the keys in ascending order, and the index that each had.
    pub fn sort_keys(&self) -> (Self, Vec<u32>) {
        let sorted = sort_hashes(self.get_hashes());
        let (hashes, mut indices) = (sorted.hashes, sorted.row_indices);
        let Self::Fingerprints(_, check_words) = self else {
            return (Self::Hashes(hashes.into()), indices);
        };
        let (mut sorted_words, mut start) = (gather_values(check_words, &indices, |word| word), 0);
        for run in hashes.chunk_by(u64::eq) {
            let range = start..start + run.len();
            start = range.end;
            if !sorted_words[range.clone()].is_sorted() {
                indices[range.clone()].sort_by_key(|&index| check_words[index as usize]);
                sorted_words[range].sort_unstable();
            }
        }
        (Self::Fingerprints(hashes.into(), sorted_words.into()), indices)
    }

    /// Returns the index of the first key of each run of equal keys.
    pub fn list_run_starts(&self) -> Vec<u32> {
        let (hashes, check_words) = (&self.get_hashes()[..], self.get_check_words());
        let get_key = |index: u32| (hashes[index as usize], check_words.get(index as usize));
        let is_start = |&index: &u32| index == 0 || get_key(index) != get_key(index - 1);
        (0..hashes.len() as u32).filter(is_start).collect()
    }

    /// Encodes the concatenation of `lists`. Each list of integer keys must be ascending.
    pub fn encode_lists(lists: &[Self]) -> EncodedKeys {
        if let [Self::Fingerprints(..), ..] = lists {
            let hashes = lists.iter().map(|keys| keys.get_hashes().to_byte_slice());
            let words = lists.iter().map(|keys| keys.get_check_words().to_byte_slice());
            return EncodedKeys::Fingerprints(hashes.chain(words).collect_vec().concat().into());
        }
        let mut bytes = Vec::new();
        lists.iter().for_each(|keys| encode_hashes(keys.get_hashes(), &mut bytes));
        EncodedKeys::Hashes(bytes.into())
    }

    fn replace_keys(
        &self,
        hashes: ScalarBuffer<u64>,
        select_words: impl Fn(&ScalarBuffer<u128>) -> ScalarBuffer<u128>,
    ) -> Self {
        match self {
            Self::Hashes(_) => Self::Hashes(hashes),
            Self::Fingerprints(_, words) => Self::Fingerprints(hashes, select_words(words)),
        }
    }
}

impl EncodedKeys {
    pub fn decode_keys(&self) -> SqlResult<Keys> {
        match self {
            Self::Hashes(bytes) => {
                let mut hashes = Vec::with_capacity(bytes.len() / 2);
                decode_hashes(bytes, &mut hashes)?;
                Ok(Keys::Hashes(hashes.into()))
            }
            Self::Fingerprints(bytes) if bytes.len().is_multiple_of(FINGERPRINT_LENGTH) => {
                let (hashes, words) =
                    bytes.split_at(bytes.len() / FINGERPRINT_LENGTH * size_of::<u64>());
                let hashes = map_values(hashes.as_chunks().0, u64::from_le_bytes);
                let words = map_values(words.as_chunks().0, u128::from_le_bytes);
                Ok(Keys::Fingerprints(hashes.into(), words.into()))
            }
            Self::Fingerprints(_) => Err(build_protocol_error(format!(
                "expected fingerprints of {FINGERPRINT_LENGTH} bytes"
            ))),
        }
    }
}

/// Returns whether all parts of the key of `dimension` contribute to the choice of its partition.
pub(super) fn is_distributed_by_key(dimension: &Dimension) -> bool {
    dimension.list_distribution_keys().len() == dimension.list_keys().len()
}

/// Returns the hash that finds the partition of each key in `columns`.
pub(super) fn compute_distribution_hashes(
    dimension: &Dimension,
    columns: &[ArrayRef],
) -> SqlResult<Vec<u64>> {
    let indices = dimension.list_distribution_keys().into_iter();
    let columns: Vec<_> = indices.map(|index| widen_integers(&columns[index])).try_collect()?;
    hash_columns(&columns)
}

/// Returns the indices of the keys in `columns` that contain no NULL.
pub(super) fn list_valid_keys(columns: &[ArrayRef]) -> Vec<u32> {
    let add_nulls =
        |nulls: Option<_>, key: &ArrayRef| NullBuffer::union(nulls.as_ref(), key.nulls());
    match columns.iter().fold(None, add_nulls) {
        Some(nulls) => list_set_bits(nulls.inner()),
        None => (0..columns[0].len() as u32).collect(),
    }
}

/// Converts the values of `keys` to arrays.
pub(super) fn convert_key_columns(
    keys: &[IntegerExpression],
    vectors: &[IntegerVector],
) -> SqlResult<Vec<ArrayRef>> {
    keys.iter().zip(vectors).map(|(key, vector)| key.encoding.decode_vector(vector)).collect()
}

/// Makes equal integers of different types have equal bytes.
fn widen_integers(column: &ArrayRef) -> SqlResult<ArrayRef> {
    if !fits_64_bits(column.data_type()) {
        return Ok(Arc::clone(column));
    }
    Ok(Arc::new(Int64Array::new(IntegerVector::from_array(column)?.to_integers(), None)))
}
