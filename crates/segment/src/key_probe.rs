//! A batch of keys to look up in several segments.

use std::sync::{Arc, OnceLock};

use arrow::array::{Array, ArrayRef, UInt32Array, make_comparator};
use arrow::compute::{SortOptions, take};
use rumordb_types::array::read_value;
use rumordb_types::hash::{hash_array, hash_columns, invert_integer_hash};
use rumordb_types::{SqlResult, Value};

use crate::ascending_keys::SortedKeys;
use crate::key_index::KeyIndex;
use crate::{Column, KeyEntries, Segment, sort_hashes};

/// Keys to look up. They are hashed and sorted once, and only if their range overlaps a segment's.
#[derive(Debug)]
pub struct KeyProbe {
    keys: Keys,
    /// The bounds of each key column. None if they are unknown or the column has a NULL.
    bounds: Vec<Option<(Value, Value)>>,
    entries: OnceLock<Arc<KeyEntries>>,
    sorted_keys: OnceLock<SortedKeys>,
}

#[derive(Debug)]
enum Keys {
    Arrays(Vec<ArrayRef>),
    Stored(Arc<KeyIndex>),
}

impl KeyProbe {
    /// Prepares the keys whose values are the rows of `key_columns`, which are in key order.
    pub fn new(key_columns: Vec<ArrayRef>) -> SqlResult<Self> {
        let bounds =
            key_columns.iter().map(|array| find_bounds(array)).collect::<SqlResult<_>>()?;
        Ok(Self {
            keys: Keys::Arrays(key_columns),
            bounds,
            entries: OnceLock::new(),
            sorted_keys: OnceLock::new(),
        })
    }

    /// Prepares the keys of all rows of `segment`, without reading any. A key's index is its row.
    pub fn from_segment(segment: &Segment) -> SqlResult<Self> {
        let index = segment.get_key_index()?;
        let get_bounds =
            |column: &Column| column.get_bounds().filter(|_| column.get_null_count() == 0).cloned();
        let bounds = index.key_columns.iter().map(get_bounds).collect();
        Ok(Self {
            keys: Keys::Stored(Arc::clone(index)),
            bounds,
            entries: OnceLock::new(),
            sorted_keys: OnceLock::new(),
        })
    }

    pub(crate) fn count_keys(&self) -> usize {
        match &self.keys {
            Keys::Arrays(columns) => columns.first().map_or(0, Array::len),
            Keys::Stored(index) => index.row_count,
        }
    }

    pub(crate) fn get_bounds(&self) -> &[Option<(Value, Value)>] {
        &self.bounds
    }

    /// Returns the ascending hashes, each with the index of its key.
    pub(crate) fn load_entries(&self) -> SqlResult<&KeyEntries> {
        if let Some(entries) = self.entries.get() {
            return Ok(entries);
        }
        let entries = match &self.keys {
            Keys::Arrays(columns) => Arc::new(sort_hashes(&hash_columns(columns)?)),
            Keys::Stored(index) => index.read_entries()?,
        };
        Ok(self.entries.get_or_init(|| entries))
    }

    /// Returns the keys, which must be integers of one column, in ascending order.
    pub(crate) fn load_sorted_keys(&self) -> SqlResult<&SortedKeys> {
        if let Some(keys) = self.sorted_keys.get() {
            return Ok(keys);
        }
        let hashes = match &self.keys {
            Keys::Arrays(columns) => hash_array(&columns[0])?,
            Keys::Stored(index) => index.hash_first_column(0..index.row_count)?,
        };
        Ok(self.sorted_keys.get_or_init(|| sort_integer_keys(&hashes)))
    }

    /// Returns the values of one key column at `key_indices`.
    pub(crate) fn take_keys(
        &self,
        column_index: usize,
        key_indices: Vec<u32>,
    ) -> SqlResult<ArrayRef> {
        match &self.keys {
            Keys::Arrays(columns) => {
                Ok(take(&columns[column_index], &UInt32Array::from(key_indices), None)?)
            }
            Keys::Stored(index) => {
                index.key_columns[column_index].open_cursor().take_rows(&key_indices)
            }
        }
    }
}

/// Returns the integers with `hashes`.
pub(crate) fn sort_integer_keys(hashes: &[u64]) -> SortedKeys {
    let mut keys: SortedKeys =
        hashes.iter().map(|&hash| invert_integer_hash(hash)).zip(0..).collect();
    keys.sort_unstable();
    keys
}

fn find_bounds(array: &dyn Array) -> SqlResult<Option<(Value, Value)>> {
    if array.is_empty() || array.null_count() > 0 {
        return Ok(None);
    }
    let compare_rows = make_comparator(array, array, SortOptions::default())?;
    let (mut lowest_row, mut highest_row) = (0, 0);
    for row in 1..array.len() {
        if compare_rows(row, highest_row).is_gt() {
            highest_row = row;
        } else if compare_rows(row, lowest_row).is_lt() {
            lowest_row = row;
        }
    }
    Ok(Some((read_value(array, lowest_row)?, read_value(array, highest_row)?)))
}
