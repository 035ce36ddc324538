//! The keys of a segment whose block is being built, and their values, by ranges of hashes.

use std::sync::Arc;

use arrow::buffer::ScalarBuffer;
use parking_lot::Mutex;
use rumordb_kernels::{BitmapBuilder, TableBuilder, find_slice};
use rumordb_segment::{Dictionary, FingerprintBuilder};
use rumordb_types::{HashRange, SqlError, SqlResult};

use super::block::{CachedColumn, EntryValues, SegmentBlock};
use super::segment_keys::StoredKeys;
use super::state::{BlockId, KeyColumn};

pub(super) struct KeySource {
    column: KeyColumn,
    /// The ascending hashes, unless each range is read from the stored dictionary.
    hashes: Option<ScalarBuffer<u64>>,
    keys: BlockKeys,
    /// [`KeySource::finish_block`] takes them.
    values: Mutex<Option<PendingValues>>,
}

struct PendingValues {
    matches: BitmapBuilder,
    columns: Vec<TableBuilder>,
    written_count: usize,
}

enum BlockKeys {
    Complete(Arc<StoredKeys>),
    /// Computed from the ranges as they are read. [`KeySource::finish_block`] takes the builder.
    Pending(Mutex<Option<FingerprintBuilder>>),
}

impl KeySource {
    /// Returns whether the hashes of `column` need never be in memory together.
    pub fn can_stream(column: &KeyColumn) -> bool {
        StoredKeys::has_large_dictionary(&column.column)
    }

    /// `known_keys` are those of a block of `column` with other columns of the dimension.
    pub fn open_source(
        column: KeyColumn,
        known_keys: Option<Arc<StoredKeys>>,
        is_streamed: bool,
        column_count: usize,
    ) -> SqlResult<Self> {
        let (hashes, keys) = match known_keys {
            Some(keys) if is_streamed || keys.get_hashes().is_some() => {
                (keys.get_hashes().cloned(), BlockKeys::Complete(keys))
            }
            None if is_streamed => {
                let dictionary = get_dictionary(&column);
                let bounds = dictionary.read_hash_bounds()?;
                let builder = FingerprintBuilder::new(dictionary.get_entry_count(), bounds);
                (None, BlockKeys::Pending(Some(builder).into()))
            }
            _ => {
                let (keys, hashes) = StoredKeys::read_keys(&column.segment, &column.column)?;
                (Some(hashes), BlockKeys::Complete(keys.into()))
            }
        };
        let key_count = match &keys {
            BlockKeys::Complete(keys) => keys.get_count(),
            BlockKeys::Pending(_) => get_dictionary(&column).get_entry_count(),
        };
        let values = PendingValues {
            matches: BitmapBuilder::new(key_count),
            columns: (0..column_count).map(|_| TableBuilder::new(key_count)).collect(),
            written_count: 0,
        };
        Ok(Self { column, hashes, keys, values: Some(values).into() })
    }

    pub fn prefetch_range(&self, range: &HashRange) {
        if self.hashes.is_none() {
            get_dictionary(&self.column).prefetch_hash_range(range);
        }
    }

    /// Returns the entry of the first hash in `range`, and those ascending hashes.
    pub fn read_range(&self, range: &HashRange) -> SqlResult<(usize, ScalarBuffer<u64>)> {
        if let Some(hashes) = &self.hashes {
            let indices = find_slice(hashes, range);
            return Ok((indices.start, hashes.slice(indices.start, indices.len())));
        }
        let (first_code, hashes) = get_dictionary(&self.column).read_hash_range(range)?;
        if let BlockKeys::Pending(builder) = &self.keys
            && let Some(builder) = &mut *builder.lock()
        {
            builder.add_hashes(first_code, &hashes);
        }
        Ok((first_code, hashes))
    }

    /// Sets the values of the keys from `first_entry` on.
    pub fn write_values(&self, first_entry: usize, values: &EntryValues) {
        let Some(pending) = &mut *self.values.lock() else { return };
        pending.matches.write_piece(first_entry, &values.matches);
        for (builder, (_, piece)) in pending.columns.iter_mut().zip(&values.columns) {
            builder.write_piece(first_entry, piece);
        }
        pending.written_count += values.matches.len();
    }

    /// Returns the block with `columns`, once the values of each range have been written.
    pub fn finish_block(
        &self,
        columns: &[Arc<CachedColumn>],
    ) -> SqlResult<(BlockId, SegmentBlock)> {
        let pending = self.values.lock().take().expect("a source has one block");
        let keys = match &self.keys {
            BlockKeys::Complete(keys) => Arc::clone(keys),
            BlockKeys::Pending(builder) => {
                let builder = builder.lock().take().expect("a source has one block");
                StoredKeys::from_fingerprints(&self.column.column, builder.finish_fingerprints())
                    .into()
            }
        };
        let (key_count, value_count) = (keys.get_count(), pending.written_count);
        if key_count != value_count {
            let message = format!("a block of {key_count} keys has {value_count} values");
            return Err(SqlError::internal(message));
        }
        let tables = pending.columns.into_iter().map(TableBuilder::finish_table);
        let columns = columns.iter().cloned().zip(tables).collect();
        let values = EntryValues { matches: pending.matches.finish_bitmap(), columns };
        Ok((self.column.get_block_id(), SegmentBlock { keys, values }))
    }
}

fn get_dictionary(column: &KeyColumn) -> &Dictionary {
    column.column.get_dictionary().expect("a streamed column has a dictionary")
}
