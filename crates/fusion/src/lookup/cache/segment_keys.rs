//! The distinct keys of a stored integer column, whatever the cut and the query.

use std::sync::Arc;

use arrow::buffer::ScalarBuffer;
use rumordb_kernels::{IntegerVector, deduplicate_hashes, find_slice, map_values};
use rumordb_segment::{Column, Dictionary, DictionaryIndex, Fingerprints, Segment};
use rumordb_types::SqlResult;
use rumordb_types::hash::hash_integer;

use super::block::intersect_hashes;
use crate::scan::{Domain, EntryCodes, SegmentScan};

/// The highest number of integers in a range whose members all count as keys.
const MAX_RANGE_SIZE: usize = 1 << 16;

/// A smaller dictionary keeps its hashes in memory.
const MIN_INDEXED_KEY_COUNT: usize = 1024;

/// A search for more than this part of the key count, as a divisor, reads the whole dictionary.
const DENSE_SEARCH_DIVISOR: usize = 4;

/// Reading the keys of more rows costs more than fetching a few needless ones.
const MAX_FILTERED_ROW_COUNT: usize = 1 << 15;

/// The index of a key among the ascending hashes of all is its *entry*.
#[derive(Clone)]
pub(super) struct StoredKeys {
    key_count: usize,
    list: KeyList,
    numbering: Numbering,
}

#[derive(Clone)]
enum KeyList {
    Hashes(ScalarBuffer<u64>),
    /// A dictionary whose hashes are still in memory.
    IndexedHashes(ScalarBuffer<u64>, Arc<DictionaryIndex>),
    Index(Arc<DictionaryIndex>),
    /// The column of a spilled block that a query has loaded. It keeps its segment open.
    Dictionary(Column),
}

/// How a row finds its entry.
#[derive(Clone)]
enum Numbering {
    /// Its stored code is the entry.
    Dictionary,
    /// The entry of each integer from `start` on.
    Range { start: i64, entries: ScalarBuffer<u32> },
    /// The entry of each row. That of NULL follows the last.
    Rows(ScalarBuffer<u32>),
}

impl StoredKeys {
    /// Also returns the ascending hashes of the keys.
    pub fn read_keys(segment: &Segment, column: &Column) -> SqlResult<(Self, ScalarBuffer<u64>)> {
        let (hashes, numbering) = if let Some(dictionary) = column.get_dictionary() {
            (dictionary.read_hashes()?, Numbering::Dictionary)
        } else if let Some((start, size)) = find_small_range(segment, column) {
            let hashes = (0..size as i64).map(|offset| hash_integer(start + offset));
            let (hashes, entries) = deduplicate_hashes(&hashes.collect::<Vec<_>>());
            (hashes, Numbering::Range { start, entries: entries.into() })
        } else {
            let array = column.open_cursor().read_rows(0..segment.get_row_count())?;
            let values = IntegerVector::from_array(&array)?;
            let (hashes, mut entries) =
                deduplicate_hashes(&map_values(&values.to_integers(), hash_integer));
            if let Some(nulls) = values.get_nulls() {
                (!nulls.inner()).set_indices().for_each(|row| entries[row] = hashes.len() as u32);
            }
            (hashes, Numbering::Rows(entries.into()))
        };
        let hashes = ScalarBuffer::from(hashes);
        let list = match numbering {
            Numbering::Dictionary if Self::has_large_dictionary(column) => {
                let index = DictionaryIndex::new(column, Fingerprints::from_hashes(&hashes));
                KeyList::IndexedHashes(hashes.clone(), index.into())
            }
            _ => KeyList::Hashes(hashes.clone()),
        };
        Ok((Self { key_count: hashes.len(), list, numbering }, hashes))
    }

    /// Returns the keys of `column` without their hashes, given a result of [`Self::copy_fingerprints`].
    pub fn from_fingerprints(column: &Column, fingerprints: Fingerprints) -> Self {
        Self {
            key_count: fingerprints.get_count(),
            list: KeyList::Index(DictionaryIndex::new(column, fingerprints).into()),
            numbering: Numbering::Dictionary,
        }
    }

    /// Returns the keys of `column`, which must satisfy [`Self::has_large_dictionary`], without reading.
    pub fn from_dictionary(column: &Column) -> Self {
        Self {
            key_count: column.get_dictionary().map_or(0, Dictionary::get_entry_count),
            list: KeyList::Dictionary(column.clone()),
            numbering: Numbering::Dictionary,
        }
    }

    /// Returns whether the keys of `column` need no memory.
    pub fn has_large_dictionary(column: &Column) -> bool {
        column.get_dictionary().is_some_and(|keys| keys.get_entry_count() >= MIN_INDEXED_KEY_COUNT)
    }

    /// Returns the result of [`Self::has_large_dictionary`] for the column of these keys.
    pub fn is_large_dictionary(&self) -> bool {
        !matches!(self.list, KeyList::Hashes(_))
    }

    /// Returns `None` unless the hashes have been dropped.
    pub fn copy_fingerprints(&self) -> Option<Fingerprints> {
        let KeyList::Index(index) = &self.list else { return None };
        Some(index.get_fingerprints().clone())
    }

    pub fn get_count(&self) -> usize {
        self.key_count
    }

    /// Returns the ascending hashes, if they are in memory.
    pub fn get_hashes(&self) -> Option<&ScalarBuffer<u64>> {
        match &self.list {
            KeyList::Hashes(hashes) | KeyList::IndexedHashes(hashes, _) => Some(hashes),
            KeyList::Index(_) | KeyList::Dictionary(_) => None,
        }
    }

    /// Returns the entries of those of the ascending `hashes` that are keys, and their indices in
    /// `hashes`. It can fail once the segment has been dropped.
    pub fn find_entries(&self, hashes: &[u64]) -> SqlResult<(Vec<u32>, Vec<u32>)> {
        let own_hashes = match &self.list {
            KeyList::Hashes(hashes) | KeyList::IndexedHashes(hashes, _) => hashes,
            KeyList::Index(index) if hashes.len() > self.key_count / DENSE_SEARCH_DIVISOR => {
                return Ok(intersect_hashes(&index.read_hashes()?, hashes));
            }
            KeyList::Index(index) => return index.find_entries(hashes),
            KeyList::Dictionary(column) => return search_dictionary(column, hashes),
        };
        let (Some(&first), Some(&last)) = (hashes.first(), hashes.last()) else {
            return Ok(Default::default());
        };
        let slice = find_slice(own_hashes, &(first..=last));
        // The search interpolates over the whole hash space, so it is slower in most of a list.
        let slice = if slice.len() > own_hashes.len() / 2 { 0..own_hashes.len() } else { slice };
        let (mut entries, indices) = intersect_hashes(&own_hashes[slice.clone()], hashes);
        entries.iter_mut().for_each(|entry| *entry += slice.start as u32);
        Ok((entries, indices))
    }

    /// Returns the bytes that [`Self::drop_hashes`] releases.
    pub fn measure_droppable_hashes(&self) -> usize {
        if let KeyList::IndexedHashes(hashes, _) = &self.list { hashes.inner().len() } else { 0 }
    }

    /// Makes [`Self::find_entries`] read the stored dictionary, if there is a large one.
    pub fn drop_hashes(&mut self) {
        if let KeyList::IndexedHashes(_, index) = &self.list {
            self.list = KeyList::Index(Arc::clone(index));
        }
    }

    /// Returns the usual size of each key, without the hashes that can be dropped.
    pub fn estimate_bytes_per_key(column: &Column) -> usize {
        if column.get_dictionary().is_some() { 2 } else { 12 }
    }

    /// Returns an upper bound of the number of keys, without reading a page.
    pub fn estimate_key_count(segment: &Segment, column: &Column) -> usize {
        (column.get_dictionary().map(|dictionary| dictionary.get_entry_count()))
            .or_else(|| find_small_range(segment, column).map(|(_, size)| size))
            .unwrap_or(segment.get_row_count())
    }

    /// Returns the source of each row's code, for `column` with `column_index` in its table.
    pub fn build_codes(&self, column_index: usize, column: Column) -> EntryCodes {
        let range_start = match &self.numbering {
            Numbering::Dictionary => None,
            Numbering::Range { start, .. } => Some(*start),
            Numbering::Rows(entries) => return EntryCodes::Computed(entries.clone()),
        };
        EntryCodes::Stored(
            column_index,
            Domain { column, entry_count: self.key_count, range_start },
        )
    }

    /// Returns the entry of each code of [`Self::build_codes`], unless they are equal.
    pub fn get_code_entries(&self) -> Option<&[u32]> {
        if let Numbering::Range { entries, .. } = &self.numbering { Some(entries) } else { None }
    }

    /// Returns the size without [`Self::measure_droppable_hashes`].
    pub fn get_byte_count(&self) -> usize {
        let list_size = match &self.list {
            KeyList::Hashes(hashes) => hashes.inner().len(),
            KeyList::IndexedHashes(_, index) | KeyList::Index(index) => index.get_byte_count(),
            KeyList::Dictionary(_) => 0,
        };
        list_size
            + match &self.numbering {
                Numbering::Dictionary => 0,
                Numbering::Range { entries, .. } | Numbering::Rows(entries) => {
                    size_of_val(&entries[..])
                }
            }
    }
}

/// Does what [`StoredKeys::find_entries`] does, for a `column` that has a dictionary.
fn search_dictionary(column: &Column, hashes: &[u64]) -> SqlResult<(Vec<u32>, Vec<u32>)> {
    let dictionary = column.get_dictionary().expect("a spilled block has a dictionary");
    if hashes.len() > dictionary.get_entry_count() / DENSE_SEARCH_DIVISOR {
        return Ok(intersect_hashes(&dictionary.read_hashes()?, hashes));
    }
    let codes = dictionary.find_integer_codes(hashes)?.into_iter();
    Ok(codes.zip(0..).filter_map(|(code, index)| Some((code?, index))).unzip())
}

/// Returns at least those of the ascending `hashes` that a visible row of `scan` has in `column`.
pub(super) fn select_visible_keys(
    scan: &SegmentScan,
    column: &Column,
    hashes: &[u64],
) -> SqlResult<Vec<u64>> {
    let row_count = scan.segment.get_row_count();
    let excluded_rows = scan.excluded_rows.as_ref().filter(|_| row_count <= MAX_FILTERED_ROW_COUNT);
    let Some(excluded_rows) = excluded_rows else { return Ok(hashes.to_vec()) };
    let keys = IntegerVector::from_array(&column.open_cursor().read_rows(0..row_count)?)?;
    Ok((keys.to_integers().iter().zip(0..))
        .filter(|&(_, row)| !excluded_rows.contains(row))
        .map(|(&key, _)| hash_integer(key))
        .filter(|hash| hashes.binary_search(hash).is_ok())
        .collect())
}

/// Returns the start and the size of the column's range, if that is small and at most the row count.
fn find_small_range(segment: &Segment, column: &Column) -> Option<(i64, usize)> {
    let bounds =
        (0..segment.get_vector_count()).filter_map(|index| column.get_vector_bounds(index));
    let (min, max) = bounds.reduce(|one, other| (one.0.min(other.0), one.1.max(other.1)))?;
    let max_size = MAX_RANGE_SIZE.min(segment.get_row_count());
    (max.abs_diff(min) < max_size as u64).then(|| (min, max.abs_diff(min) as usize + 1))
}
