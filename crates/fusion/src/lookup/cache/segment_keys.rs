//! The distinct keys of a stored integer column, whatever the cut and the query.

use arrow::buffer::ScalarBuffer;
use rumordb_kernels::{IntegerVector, map_values};
use rumordb_segment::{Column, Segment, sort_hashes};
use rumordb_types::SqlResult;
use rumordb_types::hash::hash_integer;

use crate::scan::{Domain, EntryCodes, SegmentScan};

/// The highest number of integers in a range whose members all count as keys.
const MAX_RANGE_SIZE: usize = 1 << 16;

/// Reading the keys of more rows costs more than fetching a few needless ones.
const MAX_FILTERED_ROW_COUNT: usize = 1 << 15;

pub(super) struct StoredKeys {
    /// The ascending hashes of the keys. An index in this list is an *entry*.
    pub hashes: ScalarBuffer<u64>,
    numbering: Numbering,
}

/// How a row finds its entry.
enum Numbering {
    /// Its stored code is the entry.
    Dictionary,
    /// The entry of each integer from `start` on.
    Range { start: i64, entries: ScalarBuffer<u32> },
    /// The entry of each row. That of NULL follows the last.
    Rows(ScalarBuffer<u32>),
}

impl StoredKeys {
    pub fn read_keys(segment: &Segment, column: &Column) -> SqlResult<Self> {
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
        Ok(Self { hashes: hashes.into(), numbering })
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
            Domain { column, entry_count: self.hashes.len(), range_start },
        )
    }

    /// Returns the entry of each code of [`Self::build_codes`], unless they are equal.
    pub fn get_code_entries(&self) -> Option<&[u32]> {
        if let Numbering::Range { entries, .. } = &self.numbering { Some(entries) } else { None }
    }

    pub fn get_byte_count(&self) -> usize {
        size_of_val(&*self.hashes)
            + match &self.numbering {
                Numbering::Dictionary => 0,
                Numbering::Range { entries, .. } | Numbering::Rows(entries) => {
                    size_of_val(&entries[..])
                }
            }
    }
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

/// Returns the distinct `hashes` in ascending order, and the index among those of each of `hashes`.
pub(super) fn deduplicate_hashes(hashes: &[u64]) -> (Vec<u64>, Vec<u32>) {
    let (mut sorted, mut entries, mut last_entry) = (sort_hashes(hashes), vec![0; hashes.len()], 0);
    for (index, &unsorted_index) in sorted.row_indices.iter().enumerate() {
        last_entry += usize::from(sorted.hashes[index] != sorted.hashes[last_entry]);
        sorted.hashes[last_entry] = sorted.hashes[index];
        entries[unsorted_index as usize] = last_entry as u32;
    }
    sorted.hashes.truncate(last_entry + 1);
    sorted.hashes.shrink_to_fit();
    (sorted.hashes, entries)
}

/// Returns the start and the size of the column's range, if that is small and at most the row count.
fn find_small_range(segment: &Segment, column: &Column) -> Option<(i64, usize)> {
    let bounds =
        (0..segment.get_vector_count()).filter_map(|index| column.get_vector_bounds(index));
    let (min, max) = bounds.reduce(|one, other| (one.0.min(other.0), one.1.max(other.1)))?;
    let max_size = MAX_RANGE_SIZE.min(segment.get_row_count());
    (max.abs_diff(min) < max_size as u64).then(|| (min, max.abs_diff(min) as usize + 1))
}
