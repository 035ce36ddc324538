//! The index of a column: posting lists that the page cache keeps beside its segment (I10).
//!
//! The lists are by dictionary code, or, without a dictionary, by the leading bits of each value's
//! hash. An index is never stored, and is built only into free capacity, so it evicts no key filter.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use itertools::Itertools;
use rumordb_types::SqlResult;
use rumordb_types::hash::{NULL_HASH, hash_array};

use crate::cache::{CacheKey, Cacheable};
use crate::{Column, PostingLists, VECTOR_SIZE};

/// A smaller segment is searched about as fast without an index.
const MIN_INDEXED_ROW_COUNT: usize = 4 * VECTOR_SIZE;
/// Building an index costs about as much as searching all rows this many times.
const SEARCHES_PER_BUILD: usize = 16;
/// The mean number of rows with one hash prefix is at most this.
const ROWS_PER_PREFIX: usize = 4;

/// Why an index is built. It determines the share of the cache's index capacity that may then be in use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IndexReason {
    /// `CREATE INDEX` names the column.
    Declared,
    /// Searches have examined its rows so often that the index would have cost less.
    RepeatedSearches,
}

pub(crate) struct ColumnIndex(PostingLists);

impl Cacheable for ColumnIndex {
    fn get_byte_count(&self) -> usize {
        self.0.get_byte_count()
    }
}

impl Column {
    /// Returns whether the column lacks an index, and the cache has room for one.
    pub fn needs_index(&self, reason: IndexReason) -> bool {
        let byte_count =
            PostingLists::estimate_byte_count(self.get_row_count(), self.count_lists());
        let max_eighths = match reason {
            IndexReason::Declared => 7,
            IndexReason::RepeatedSearches => 5,
        };
        self.is_searchable()
            && self.get_row_count() >= MIN_INDEXED_ROW_COUNT
            && !self.has_index()
            && (self.get_source().cache.iter())
                .any(|cache| cache.has_room_for_index(byte_count, max_eighths))
    }

    /// Returns true, for one caller, each time that searches have cost as much as building an index.
    pub fn claim_index_build(&self) -> bool {
        let min_count = SEARCHES_PER_BUILD * self.get_row_count();
        let reset_count = |count| (count >= min_count).then_some(0);
        self.get_searched_row_count().fetch_update(Relaxed, Relaxed, reset_count).is_ok()
    }

    /// Builds the index, unless the cache has it.
    pub fn build_index(&self) -> SqlResult<()> {
        let build_lists = || {
            let (mut cursor, mut codes) =
                (self.open_cursor(), Vec::with_capacity(self.get_row_count()));
            for vector_index in 0..self.get_row_count().div_ceil(VECTOR_SIZE) {
                if self.get_dictionary().is_some() {
                    codes.extend(cursor.unpack_vector(vector_index)?);
                    continue;
                }
                let values = cursor.read_array(vector_index)?;
                let find_list = |(row, hash)| match hash == NULL_HASH && values.is_null(row) {
                    true => u32::MAX,
                    false => self.compute_prefix(hash),
                };
                codes.extend(hash_array(&values)?.into_iter().enumerate().map(find_list));
            }
            Ok(ColumnIndex(PostingLists::from_codes(&codes, self.count_lists())))
        };
        self.get_source().get_or_load(self.build_index_key(), build_lists).map(drop)
    }

    /// Returns whether the cache has the index.
    pub fn has_index(&self) -> bool {
        self.find_index().is_some()
    }

    pub(crate) fn find_index(&self) -> Option<Arc<ColumnIndex>> {
        let source = self.get_source();
        source.cache.as_ref()?.find_entry(source.id, self.build_index_key())
    }

    /// Returns the ascending rows of the ascending `vector_indices` with `hashes`, whose dictionary
    /// codes are `codes`. Returns `None` if `is_too_many` holds for the length of their lists.
    pub(crate) fn search_index(
        &self,
        ColumnIndex(lists): &ColumnIndex,
        hashes: &[u64],
        codes: Option<&[u32]>,
        vector_indices: &[usize],
        is_too_many: impl Fn(usize) -> bool,
    ) -> SqlResult<Option<Vec<u32>>> {
        let Some((first, last)) = vector_indices.first().zip(vector_indices.last()) else {
            return Ok(Some(Vec::new()));
        };
        let range = (first * VECTOR_SIZE) as u32..((last + 1) * VECTOR_SIZE) as u32;
        let list_prefixes =
            || hashes.iter().map(|&hash| self.compute_prefix(hash)).dedup().collect();
        let keys: Vec<u32> = codes.map_or_else(list_prefixes, <[u32]>::to_vec);
        let lists = keys.iter().map(|&key| lists.list_rows(key, range.clone())).collect_vec();
        if is_too_many(lists.iter().map(ExactSizeIterator::len).sum()) {
            return Ok(None);
        }
        let mut rows = lists.into_iter().flatten().sorted_unstable().collect_vec();
        if vector_indices.len() <= last - first {
            rows.retain(|&row| vector_indices.binary_search(&(row as usize / VECTOR_SIZE)).is_ok());
        }
        if codes.is_none() {
            let mut row_hashes =
                hash_array(&self.open_cursor().take_distinct_rows(&rows)?)?.into_iter();
            rows.retain(|_| {
                row_hashes.next().is_some_and(|hash| hashes.binary_search(&hash).is_ok())
            });
        }
        Ok(Some(rows))
    }

    fn build_index_key(&self) -> CacheKey {
        CacheKey::PostingLists { column_index: self.get_index() }
    }

    fn count_lists(&self) -> usize {
        match self.get_dictionary() {
            Some(dictionary) => dictionary.get_entry_count(),
            None => (self.get_row_count() - self.get_null_count()).div_ceil(ROWS_PER_PREFIX).max(1),
        }
    }

    /// Maps `hash` to a list of a column without a dictionary. The result ascends with `hash`.
    fn compute_prefix(&self, hash: u64) -> u32 {
        (((hash >> 32) * self.count_lists() as u64) >> 32) as u32
    }
}
