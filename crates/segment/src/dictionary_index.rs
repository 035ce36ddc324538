//! Finds keys in a stored dictionary of integers, with 1.3 bytes of memory for each entry.
//!
//! The ascending hashes are divided into buckets of equal width. Memory holds the first code of each
//! bucket, and a *fingerprint* of each hash. Only a key whose fingerprint is in its bucket costs the
//! read of a page, which about one absent key in sixteen does.

use std::collections::HashMap;

use bytes::Bytes;
use multiversion::multiversion;
use parking_lot::Mutex;
use rumordb_types::{HashRange, SqlError, SqlResult};
use serde::{Deserialize, Serialize};

use crate::column::WeakColumn;
use crate::{Column, Dictionary};

const ENTRIES_PER_BUCKET: usize = 16;
/// The same keys change repeatedly, so one result is remembered for each so many entries.
const ENTRIES_PER_REMEMBERED_KEY: usize = 512;
const BYTES_PER_REMEMBERED_KEY: usize = 40;

/// An index of a column's dictionary. It does not keep the file of the segment open.
#[derive(Debug)]
pub struct DictionaryIndex {
    column: WeakColumn,
    fingerprints: Fingerprints,
    remembered_codes: Mutex<HashMap<u64, Option<u32>>>,
}

/// The part of a [`DictionaryIndex`] that is computed from the hashes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fingerprints {
    lowest_hash: u64,
    /// The number of buckets for each hash value, as a multiple of 2^-64.
    bucket_scale: u64,
    /// The first code of each bucket, and then the entry count.
    bucket_starts: Vec<u32>,
    values: Bytes,
}

/// Computes [`Fingerprints`] from slices of the hashes, in any order.
pub struct FingerprintBuilder {
    lowest_hash: u64,
    bucket_scale: u64,
    /// The element after each bucket has the end of its codes, or 0 if it has none.
    bucket_starts: Vec<u32>,
    values: Vec<u8>,
}

impl FingerprintBuilder {
    /// Returns a builder for `hash_count` hashes, whose lowest and highest are the ends of `bounds`.
    pub fn new(hash_count: usize, bounds: HashRange) -> Self {
        let bucket_count = 2 + hash_count / ENTRIES_PER_BUCKET;
        let span = bounds.end() - bounds.start();
        let bucket_scale = ((bucket_count as u128) << 64) / (u128::from(span) + 1);
        Self {
            lowest_hash: *bounds.start(),
            bucket_scale: u64::try_from(bucket_scale).unwrap_or(u64::MAX),
            bucket_starts: vec![0; bucket_count + 1],
            values: vec![0; hash_count],
        }
    }

    /// Adds the ascending `hashes`, whose codes start at `first_code`.
    pub fn add_hashes(&mut self, first_code: usize, hashes: &[u64]) {
        let Some(last_hash) = hashes.last() else { return };
        let (lowest_hash, bucket_scale) = (self.lowest_hash, self.bucket_scale);
        let bucket_ends = &mut self.bucket_starts[1..];
        // A slice with higher codes can share the last bucket.
        let last_bucket = find_bucket(last_hash - lowest_hash, bucket_scale);
        let previous_end = bucket_ends[last_bucket];
        for (hash, end) in hashes.iter().zip(first_code as u32 + 1..) {
            bucket_ends[find_bucket(hash - lowest_hash, bucket_scale)] = end;
        }
        bucket_ends[last_bucket] = bucket_ends[last_bucket].max(previous_end);
        write_fingerprints(hashes, &mut self.values[first_code..]);
    }

    /// Returns the result, once each hash has been added.
    pub fn finish_fingerprints(self) -> Fingerprints {
        let Self { lowest_hash, bucket_scale, mut bucket_starts, values } = self;
        let mut previous_start = 0;
        for start in &mut bucket_starts {
            previous_start = previous_start.max(*start);
            *start = previous_start;
        }
        Fingerprints { lowest_hash, bucket_scale, bucket_starts, values: values.into() }
    }
}

impl Fingerprints {
    /// `hashes` must be ascending.
    pub fn from_hashes(hashes: &[u64]) -> Self {
        let [lowest, highest] = [hashes.first(), hashes.last()].map(|hash| *hash.unwrap_or(&0));
        let mut builder = FingerprintBuilder::new(hashes.len(), lowest..=highest);
        builder.add_hashes(0, hashes);
        builder.finish_fingerprints()
    }

    /// Returns the number of hashes.
    pub fn get_count(&self) -> usize {
        self.values.len()
    }

    fn may_contain(&self, hash: u64) -> bool {
        let bucket = find_bucket(hash.wrapping_sub(self.lowest_hash), self.bucket_scale);
        let Some(&[start, end, ..]) = self.bucket_starts.get(bucket..) else {
            return false;
        };
        self.values[start as usize..end as usize].contains(&compute_fingerprint(hash))
    }
}

impl DictionaryIndex {
    /// `fingerprints` are those of the dictionary of the integer `column`.
    pub fn new(column: &Column, fingerprints: Fingerprints) -> Self {
        Self { column: column.downgrade_column(), fingerprints, remembered_codes: Mutex::default() }
    }

    /// Returns the argument of [`Self::new`].
    pub fn get_fingerprints(&self) -> &Fingerprints {
        &self.fingerprints
    }

    /// Returns the codes of those of the ascending `hashes` that the dictionary has, and their indices
    /// in `hashes`. It can fail once the segment has been dropped.
    pub fn find_entries(&self, hashes: &[u64]) -> SqlResult<(Vec<u32>, Vec<u32>)> {
        let candidates =
            (0..).zip(hashes).filter(|(_, hash)| self.fingerprints.may_contain(**hash));
        let (indices, candidates): (Vec<u32>, Vec<u64>) = candidates.unzip();
        let codes = match candidates.len() <= self.get_remembered_key_limit() {
            true => self.recall_codes(&candidates)?,
            false => self.read_codes(&candidates)?,
        };
        Ok(codes.into_iter().zip(indices).filter_map(|(code, index)| Some((code?, index))).unzip())
    }

    /// Returns all hashes of the dictionary. It fails once the segment has been dropped.
    pub fn read_hashes(&self) -> SqlResult<Vec<u64>> {
        self.visit_dictionary(Dictionary::read_hashes)
    }

    /// Returns an upper bound of the size on the heap.
    pub fn get_byte_count(&self) -> usize {
        size_of_val(&*self.fingerprints.bucket_starts)
            + self.fingerprints.get_count()
            + self.get_remembered_key_limit() * BYTES_PER_REMEMBERED_KEY
    }

    fn get_remembered_key_limit(&self) -> usize {
        self.fingerprints.get_count() / ENTRIES_PER_REMEMBERED_KEY
    }

    /// Does what [`Self::read_codes`] does, and reads only for those of `hashes` that are not remembered.
    fn recall_codes(&self, hashes: &[u64]) -> SqlResult<Vec<Option<u32>>> {
        let mut remembered = self.remembered_codes.lock();
        let mut new_hashes = hashes.to_vec();
        new_hashes.retain(|hash| !remembered.contains_key(hash));
        // Arbitrary keys leave, so a set of changing keys just above the limit still mostly hits.
        let excess_count =
            (remembered.len() + new_hashes.len()).saturating_sub(self.get_remembered_key_limit());
        let evicted = remembered.extract_if(|hash, _| hashes.binary_search(hash).is_err());
        evicted.take(excess_count).for_each(drop);
        remembered.extend(
            self.read_codes(&new_hashes)?
                .into_iter()
                .zip(new_hashes)
                .map(|(code, hash)| (hash, code)),
        );
        Ok(hashes.iter().map(|hash| remembered[hash]).collect())
    }

    fn read_codes(&self, hashes: &[u64]) -> SqlResult<Vec<Option<u32>>> {
        if hashes.is_empty() {
            return Ok(Vec::new());
        }
        self.visit_dictionary(|dictionary| dictionary.find_integer_codes(hashes))
    }

    fn visit_dictionary<T>(&self, visit: impl FnOnce(&Dictionary) -> SqlResult<T>) -> SqlResult<T> {
        let column = self.column.upgrade_column();
        let dictionary = column.as_ref().and_then(Column::get_dictionary);
        visit(dictionary.ok_or_else(|| SqlError::internal("the segment has been dropped"))?)
    }
}

fn find_bucket(hash_offset: u64, bucket_scale: u64) -> usize {
    ((u128::from(hash_offset) * u128::from(bucket_scale)) >> 64) as usize
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512bw+avx512vl", "x86_64+avx2"))]
fn write_fingerprints(hashes: &[u64], fingerprints: &mut [u8]) {
    for (fingerprint, &hash) in fingerprints.iter_mut().zip(hashes) {
        *fingerprint = compute_fingerprint(hash);
    }
}

#[inline(always)]
fn compute_fingerprint(hash: u64) -> u8 {
    // The hashes of one bucket are close to each other, so they are mixed again.
    ((hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int64Array;
    use rumordb_types::hash::hash_integer;
    use rumordb_types::{ColumnId, ColumnType};

    use super::*;
    use crate::{Segment, SegmentSchema, SegmentWriter};

    const KEY_COUNT: i64 = 20_000;

    /// Returns a column in which each of the even multiples of 1009 below the key count repeats.
    fn build_column() -> Column {
        let columns = vec![(ColumnId(1), ColumnType::BigInt)];
        let mut writer = SegmentWriter::for_memory(SegmentSchema { columns, key_columns: vec![] });
        let keys = (0..8 * KEY_COUNT).map(|row| row * 7919 % KEY_COUNT * 2 * 1009);
        writer.append_rows(&[Arc::new(Int64Array::from_iter_values(keys))]).unwrap();
        let segment = Segment::open_bytes(writer.finish_block().unwrap()).unwrap();
        segment.get_column(ColumnId(1)).unwrap().clone()
    }

    #[test]
    fn finds_exactly_the_stored_keys_and_reads_for_few_others() {
        let column = build_column();
        let stored = column.get_dictionary().unwrap().read_hashes().unwrap();
        let index = DictionaryIndex::new(&column, Fingerprints::from_hashes(&stored));
        for keys in [0..30, 0..30, 20..60, 50..120, 0..2 * KEY_COUNT + 100] {
            let hashes = keys.map(|key| hash_integer(key * 1009)).chain([0, u64::MAX]);
            let hashes = Vec::from_iter(std::collections::BTreeSet::from_iter(hashes));
            let find_code = |(hash, index)| Some((stored.binary_search(hash).ok()? as u32, index));
            let expected = hashes.iter().zip(0..).filter_map(find_code).unzip();
            assert_eq!(index.find_entries(&hashes).unwrap(), expected);
        }
        let absent_hashes = (0..10_000).map(|key| hash_integer(2 * key + 1));
        assert!(absent_hashes.filter(|&hash| index.fingerprints.may_contain(hash)).count() < 800);
        assert!(index.get_byte_count() < stored.len() * 14 / 10);
    }

    #[test]
    fn slices_in_any_order_give_the_fingerprints_of_the_whole_dictionary() {
        let column = build_column();
        let dictionary = column.get_dictionary().unwrap();
        let stored = dictionary.read_hashes().unwrap();
        let bounds = dictionary.read_hash_bounds().unwrap();
        let mut builder = FingerprintBuilder::new(stored.len(), bounds);
        let ranges = Vec::from_iter(rumordb_types::layout::split_hash_space(7001));
        for index in 0..ranges.len() {
            let range = &ranges[index * 1013 % ranges.len()];
            let (first_code, hashes) = dictionary.read_hash_range(range).unwrap();
            assert!(hashes.iter().all(|hash| range.contains(hash)));
            assert_eq!(hashes[..], stored[first_code..][..hashes.len()]);
            builder.add_hashes(first_code, &hashes);
        }
        let (actual, expected) =
            (builder.finish_fingerprints(), Fingerprints::from_hashes(&stored));
        assert_eq!(
            (actual.bucket_starts, actual.values),
            (expected.bucket_starts, expected.values)
        );
    }

    #[test]
    fn index_of_a_dropped_segment_fails_instead_of_missing_a_key() {
        let column = build_column();
        let stored = column.get_dictionary().unwrap().read_hashes().unwrap();
        let index = DictionaryIndex::new(&column, Fingerprints::from_hashes(&stored));
        drop(column);
        assert!(index.find_entries(&stored[..1]).is_err());
    }
}
