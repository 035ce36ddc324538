//! Finds the rows of a column that have given values, without decoding the other rows.
//!
//! A value is first looked up in the dictionary, so a segment that lacks it costs one page. Its code,
//! or its offset in each vector's frame, is then compared with the unpacked vector, unless the column has
//! an index.

use std::sync::atomic::Ordering::Relaxed;

use multiversion::multiversion;
use rumordb_types::SqlResult;
use rumordb_types::hash::{hash_array, invert_integer_hash};

use crate::column_index::IndexSearch;
use crate::physical::has_byte_values;
use crate::{Column, ColumnCursor, OffsetFrame, VECTOR_SIZE};

/// Up to this many values are compared one after another. More are found by binary search.
const MAX_COMPARED_VALUE_COUNT: usize = 16;
/// More dictionary codes than this are found in a bitmap.
const MAX_COMPARED_CODE_COUNT: usize = 8;
/// The number of values whose comparisons share one branch.
const CHUNK_LENGTH: usize = 64;

/// The outcome of [`Column::search_rows`].
#[derive(Debug, Default)]
pub struct SearchResult {
    /// Ascending indices, or `None` if they are too many.
    pub rows: Option<Vec<u32>>,
    /// The number of rows that the search has examined.
    pub examined_row_count: usize,
}

impl Column {
    /// Returns whether [`Self::search_rows`] supports this column.
    pub fn is_searchable(&self) -> bool {
        self.has_integer_values()
            || has_byte_values(self.get_type()) && !self.may_have_long_values()
    }

    /// Finds at least those rows of the ascending `vector_indices` whose `hash_value` is among the
    /// ascending `hashes`. It stops once `is_too_many` holds for the found and the examined row count.
    pub fn search_rows(
        &self,
        hashes: &[u64],
        vector_indices: &[usize],
        is_too_many: impl Fn(usize, usize) -> bool,
    ) -> SqlResult<SearchResult> {
        let codes = self.get_dictionary().map(|stored| stored.find_codes(hashes)).transpose()?;
        let (mut rows, mut examined_row_count) = (Vec::new(), 0);
        if codes.as_ref().is_some_and(Vec::is_empty) {
            return Ok(SearchResult { rows: Some(rows), examined_row_count });
        }
        let exceeds_limit = |count| is_too_many(count, vector_indices.len() * VECTOR_SIZE);
        match self.search_index(hashes, codes.as_deref(), vector_indices, exceeds_limit)? {
            IndexSearch::Rows(rows) => {
                return Ok(SearchResult { examined_row_count: rows.len(), rows: Some(rows) });
            }
            IndexSearch::TooManyRows => return Ok(SearchResult::default()),
            IndexSearch::Unavailable => {}
        }
        let mut cursor = self.open_scan_cursor(vector_indices.len());
        let many_codes = codes.as_deref().filter(|codes| codes.len() > MAX_COMPARED_CODE_COUNT);
        let code_set = many_codes.map(build_code_set);
        for &index in vector_indices {
            match &code_set {
                Some(set) => append_members(
                    &cursor.unpack_vector(index)?,
                    set,
                    (index * VECTOR_SIZE) as u32,
                    &mut rows,
                ),
                None => {
                    self.search_vector(&mut cursor, index, hashes, codes.as_deref(), &mut rows)?
                }
            }
            examined_row_count += self.get_vector_rows(index).len();
            if is_too_many(rows.len(), examined_row_count) {
                return Ok(SearchResult { rows: None, examined_row_count });
            }
        }
        self.get_searched_row_count().fetch_add(examined_row_count, Relaxed);
        Ok(SearchResult { rows: Some(rows), examined_row_count })
    }

    /// Appends the matching rows of one vector to `rows`. `codes` are those of `hashes`.
    fn search_vector(
        &self,
        cursor: &mut ColumnCursor,
        vector_index: usize,
        hashes: &[u64],
        codes: Option<&[u32]>,
        rows: &mut Vec<u32>,
    ) -> SqlResult<()> {
        let first_row = (vector_index * VECTOR_SIZE) as u32;
        if let Some(codes) = codes {
            append_matches(&cursor.unpack_vector(vector_index)?, codes, first_row, rows);
        } else if let Some(frame) = self.get_vector_frame(vector_index) {
            // A NULL has the offset 0, so it can be among the rows.
            let offsets = list_offsets(frame, hashes);
            if !offsets.is_empty() {
                append_matches(&cursor.unpack_vector(vector_index)?, &offsets, first_row, rows);
            }
        } else if self.has_integer_values() {
            let mut values = vec![0; self.get_vector_rows(vector_index).len()];
            cursor.read_integers(vector_index, &mut values)?;
            let mut targets = Vec::from_iter(hashes.iter().copied().map(invert_integer_hash));
            targets.sort_unstable();
            append_matches(&values, &targets, first_row, rows);
        } else {
            append_matches(
                &hash_array(&cursor.read_array(vector_index)?)?,
                hashes,
                first_row,
                rows,
            );
        }
        Ok(())
    }
}

/// Returns the bitmap of the ascending `codes`, without its trailing unset words.
fn build_code_set(codes: &[u32]) -> Vec<u64> {
    let mut words = vec![0; codes.last().map_or(0, |&code| code as usize / 64 + 1)];
    codes.iter().for_each(|&code| words[code as usize / 64] |= 1 << (code % 64));
    words
}

/// Appends `first_row` plus the index of each of `codes` whose bit in `code_set` is set.
fn append_members(codes: &[u32], code_set: &[u64], first_row: u32, rows: &mut Vec<u32>) {
    for (&code, row) in codes.iter().zip(first_row..) {
        if code_set.get(code as usize / 64).is_some_and(|word| word >> (code % 64) & 1 == 1) {
            rows.push(row);
        }
    }
}

/// Returns the ascending offsets in `frame` of the integers with `hashes`.
fn list_offsets(frame: OffsetFrame, hashes: &[u64]) -> Vec<u32> {
    let find_offset = |&hash: &u64| {
        let value = Some(invert_integer_hash(hash)).filter(|&value| value >= frame.base)?;
        let (distance, step) = (value.abs_diff(frame.base), frame.step.max(1));
        let offset = u32::try_from(distance / step).ok()?;
        (distance % step == 0 && offset <= frame.max_offset).then_some(offset)
    };
    let mut offsets = Vec::from_iter(hashes.iter().filter_map(find_offset));
    offsets.sort_unstable();
    offsets
}

/// Appends `first_row` plus the index of each of `values` that is among the ascending `targets`.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn append_matches<T: Copy + Ord>(values: &[T], targets: &[T], first_row: u32, rows: &mut Vec<u32>) {
    for (chunk_index, chunk) in values.chunks(CHUNK_LENGTH).enumerate() {
        let mut bits = 0u64;
        if let (Ok(chunk), ..=MAX_COMPARED_VALUE_COUNT) =
            (<&[T; CHUNK_LENGTH]>::try_from(chunk), targets.len())
        {
            for &target in targets {
                let mut has_match = false;
                for &value in chunk {
                    has_match |= value == target;
                }
                if has_match {
                    for (index, &value) in chunk.iter().enumerate() {
                        bits |= u64::from(value == target) << index;
                    }
                }
            }
        } else {
            for (index, value) in chunk.iter().enumerate() {
                bits |= u64::from(targets.binary_search(value).is_ok()) << index;
            }
        }
        while bits != 0 {
            rows.push(first_row + (chunk_index * CHUNK_LENGTH) as u32 + bits.trailing_zeros());
            bits &= bits - 1;
        }
    }
}
