//! The keys of a segment whose block is being built, by ranges of hashes.

use std::sync::Arc;

use arrow::buffer::ScalarBuffer;
use parking_lot::Mutex;
use rumordb_kernels::find_slice;
use rumordb_segment::{Dictionary, FingerprintBuilder};
use rumordb_types::{HashRange, SqlError, SqlResult};

use super::block::{EntryValues, SegmentBlock};
use super::segment_keys::StoredKeys;
use super::state::{BlockId, KeyColumn};

pub(super) struct KeySource {
    column: KeyColumn,
    /// The ascending hashes, unless each range is read from the stored dictionary.
    hashes: Option<ScalarBuffer<u64>>,
    keys: BlockKeys,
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
        Ok(Self { column, hashes, keys })
    }

    pub fn prefetch_range(&self, range: &HashRange) {
        if self.hashes.is_none() {
            get_dictionary(&self.column).prefetch_hash_range(range);
        }
    }

    /// Returns the ascending hashes in `range`.
    pub fn read_range(&self, range: &HashRange) -> SqlResult<ScalarBuffer<u64>> {
        if let Some(hashes) = &self.hashes {
            let indices = find_slice(hashes, range);
            return Ok(hashes.slice(indices.start, indices.len()));
        }
        let (first_code, hashes) = get_dictionary(&self.column).read_hash_range(range)?;
        if let BlockKeys::Pending(builder) = &self.keys
            && let Some(builder) = &mut *builder.lock()
        {
            builder.add_hashes(first_code, &hashes);
        }
        Ok(hashes)
    }

    /// Returns the block with `values`, once each range has been read.
    pub fn finish_block(&self, values: EntryValues) -> SqlResult<(BlockId, SegmentBlock)> {
        let keys = match &self.keys {
            BlockKeys::Complete(keys) => Arc::clone(keys),
            BlockKeys::Pending(builder) => {
                let builder = builder.lock().take().expect("a source has one block");
                StoredKeys::from_fingerprints(&self.column.column, builder.finish_fingerprints())
                    .into()
            }
        };
        let (key_count, value_count) = (keys.get_count(), values.matches.len());
        if key_count != value_count {
            let message = format!("a block of {key_count} keys has {value_count} values");
            return Err(SqlError::internal(message));
        }
        Ok((self.column.get_block_id(), SegmentBlock { keys, values }))
    }
}

fn get_dictionary(column: &KeyColumn) -> &Dictionary {
    column.column.get_dictionary().expect("a streamed column has a dictionary")
}
