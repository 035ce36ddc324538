//! The keys that get slopes, and the search for their rows in a segment.

use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use itertools::Itertools;
use rumordb_kernels::{
    HashIndex, IntegerVector, NO_POSITION, RankIndex, build_bitmap, deduplicate_hashes,
    filter_values, gather_values, map_values, pack_bits, scatter_values, take_bits,
};
use rumordb_segment::{Column, VECTOR_SIZE};
use rumordb_types::SqlResult;
use rumordb_types::hash::hash_integer;

use crate::scan::{Domain, SegmentScan, VectorReader};

/// The ascending hashes of some keys. The position of a key is its *key index*.
pub(super) type KeyList = ScalarBuffer<u64>;

/// Finds the key index of the rows of one segment.
pub(super) struct KeyFinder {
    column_index: usize,
    method: SearchMethod,
}

enum SearchMethod {
    /// The codes of the keys, and the key index at the rank of each.
    Codes { domain: Domain, is_covered: BooleanBuffer, ranks: RankIndex, key_indices: Vec<u32> },
    /// The code of a row is its key index.
    AllCodes(Domain),
    /// For a column without a domain.
    Hashes(HashIndex),
}

/// Returns the keys with at least `min_row_count` rows in `column`, and whether it has no other key.
pub(super) fn list_frequent_keys(
    column: &Column,
    min_row_count: u32,
) -> SqlResult<(KeyList, bool)> {
    let count_codes = |row_counts: &mut [u32], codes: &[u32]| {
        scatter_values(row_counts, codes, codes, |row_count, _| row_count + 1);
    };
    let (hashes, codes) = match column.get_dictionary() {
        Some(dictionary) => (dictionary.read_hashes()?, None),
        None => encode_rows(column).map(|(hashes, codes)| (hashes, Some(codes)))?,
    };
    let mut row_counts = vec![0; hashes.len() + 1];
    match codes {
        Some(codes) => count_codes(&mut row_counts, &codes),
        None => {
            let vector_count = column.get_row_count().div_ceil(VECTOR_SIZE);
            let mut cursor = column.open_single_pass_cursor(vector_count);
            for vector_index in 0..vector_count {
                count_codes(&mut row_counts, &cursor.unpack_vector(vector_index)?);
            }
        }
    }
    let is_frequent = pack_bits(&row_counts[..hashes.len()], |count| count >= min_row_count);
    let keys = filter_values(&hashes, &is_frequent);
    let is_complete = keys.len() == hashes.len();
    Ok((keys.into(), is_complete))
}

impl KeyFinder {
    /// Returns at least all keys of the stored column of `scan` with `column_index`, and their finder.
    pub fn for_all_keys(scan: &SegmentScan, column_index: usize) -> SqlResult<(KeyList, Self)> {
        let column = scan.get_column(column_index).expect("the segment has the key column");
        let keys: KeyList = match (scan.find_domain(column_index), column.get_dictionary()) {
            (Some(domain), Some(dictionary)) => {
                let method = SearchMethod::AllCodes(domain);
                return Ok((dictionary.read_hashes()?.into(), Self { column_index, method }));
            }
            (Some(domain), None) => {
                domain.list_range().into_iter().map(hash_integer).sorted_unstable().collect()
            }
            (None, _) => encode_rows(column)?.0.into(),
        };
        Self::new(&keys, scan, column_index).map(|finder| (keys, finder))
    }

    /// Returns the finder of `keys` in the stored column of `scan` with `column_index`.
    pub fn new(keys: &KeyList, scan: &SegmentScan, column_index: usize) -> SqlResult<Self> {
        let build_index = || HashIndex::from_sorted_hashes(keys.to_vec());
        let Some(domain) = scan.find_domain(column_index) else {
            return Ok(Self { column_index, method: SearchMethod::Hashes(build_index()) });
        };
        let (codes, key_indices): (Vec<u32>, Vec<u32>) = match domain.column.get_dictionary() {
            Some(dictionary) => (dictionary.find_integer_codes(keys)?.into_iter().zip(0..))
                .filter_map(|(code, key_index)| Some((code?, key_index)))
                .unzip(),
            None => {
                let hashes = domain.list_range().into_iter().map(hash_integer).collect_vec();
                let pairs = (0..).zip(build_index().find_positions(&hashes));
                pairs.filter(|&(_, key_index)| key_index != NO_POSITION).unzip()
            }
        };
        // The last bit is that of NULL.
        let is_covered = build_bitmap(domain.entry_count + 1, codes);
        let ranks = RankIndex::new(&is_covered);
        let method = SearchMethod::Codes { domain, is_covered, ranks, key_indices };
        Ok(Self { column_index, method })
    }

    /// Returns which selected rows of `reader` have one of its keys and a set bit in `candidates`, and the
    /// key index of each of those.
    pub fn find_keys(
        &self,
        reader: &mut VectorReader,
        candidates: &BooleanBuffer,
    ) -> SqlResult<(BooleanBuffer, Vec<u32>)> {
        match &self.method {
            SearchMethod::Codes { domain, is_covered, ranks, key_indices } => {
                let codes = reader.read_codes(self.column_index, domain)?;
                let mask = &take_bits(is_covered, &codes) & candidates;
                let ranks = ranks.find_ranks(&filter_values(&codes, &mask));
                Ok((mask, gather_values(key_indices, &ranks, |key_index| key_index)))
            }
            SearchMethod::AllCodes(domain) => {
                let (codes, null_code) =
                    (reader.read_codes(self.column_index, domain)?, domain.entry_count as u32);
                let mask = match domain.has_null() {
                    true => &pack_bits(&codes, move |code| code < null_code) & candidates,
                    false => candidates.clone(),
                };
                let key_indices = filter_values(&codes, &mask);
                Ok((mask, key_indices))
            }
            SearchMethod::Hashes(index) => {
                let keys = reader.read_vector(self.column_index)?;
                let key_indices =
                    index.find_positions(&map_values(&keys.to_integers(), hash_integer));
                let mut mask = &pack_bits(&key_indices, |index| index != NO_POSITION) & candidates;
                if let Some(nulls) = keys.get_nulls() {
                    mask = &mask & nulls.inner();
                }
                let key_indices = filter_values(&key_indices, &mask);
                Ok((mask, key_indices))
            }
        }
    }

    pub fn get_byte_count(&self) -> usize {
        match &self.method {
            SearchMethod::Codes { is_covered, key_indices, .. } => {
                is_covered.len() / 2 + size_of_val(&key_indices[..])
            }
            SearchMethod::AllCodes(_) => 0,
            SearchMethod::Hashes(index) => index.get_byte_count(),
        }
    }
}

/// Returns the ascending hashes of the keys, and the index of each row's. That of NULL follows the last.
fn encode_rows(column: &Column) -> SqlResult<(Vec<u64>, Vec<u32>)> {
    let keys = column.open_cursor().read_rows(0..column.get_row_count())?;
    let keys = IntegerVector::from_array(&keys)?;
    let (hashes, mut codes) = deduplicate_hashes(&map_values(&keys.to_integers(), hash_integer));
    if let Some(nulls) = keys.get_nulls() {
        (!nulls.inner()).set_indices().for_each(|row| codes[row] = hashes.len() as u32);
    }
    Ok((hashes, codes))
}
