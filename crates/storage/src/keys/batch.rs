//! Batches of keys, and the limit on the memory that the work on one batch may take.
//!
//! The size of a key's rows is not known before they are read: one text can be larger than all
//! other rows of its segment. So the readers charge what they load to the batch. Above the limit
//! they fail, and [`BatchSizer`] repeats the work with fewer keys.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use itertools::{Either, Itertools};
use roaring::RoaringBitmap;
use rumordb_segment::{KeyMatch, KeyProbe};
use rumordb_types::{ColumnId, ColumnType, SqlError, SqlResult, SqlState, TableSchema};

use crate::operation::Key;
use crate::stored_segment::{StoredSegment, convert_to_arrays, list_key_columns};

pub(crate) const MAX_KEY_BATCH_SIZE: usize = 8192;
/// The memory of a batch with more than one key.
const MAX_BATCH_BYTE_COUNT: usize = 16 << 20;
/// The number of rows of one key in one segment from which on their list is cached.
const MIN_CACHED_ROW_COUNT: u64 = 64;

/// A row of a segment of the table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RowAddress {
    pub segment_index: usize,
    pub row_index: u32,
}

/// Keys of one table that are processed together.
pub(crate) struct KeyBatch {
    /// Strictly ascending.
    pub keys: Vec<Key>,
    columns: Vec<(ColumnId, ColumnType)>,
    probe: KeyProbe,
    /// Shared with the subsets of the batch.
    byte_count: Rc<Cell<usize>>,
    /// Whether the work is repeated with fewer keys if it takes too much memory.
    pub is_divisible: bool,
    /// A replay fails with SQLSTATE 53200 if it holds operations of more than this size.
    pub replay_byte_limit: usize,
}

/// The rows of one segment that have the keys of a batch.
pub(crate) enum KeyRows {
    OfOnlyKey(Arc<RoaringBitmap>),
    /// Sorted by row.
    Matches(Vec<KeyMatch>),
}

/// Chooses the number of keys of each batch from the memory that the previous one took.
#[derive(Clone, Copy)]
pub(crate) struct BatchSizer {
    pub key_count: usize,
    max_key_count: usize,
    /// The [`KeyBatch::replay_byte_limit`] of each batch.
    pub replay_byte_limit: usize,
}

impl KeyBatch {
    pub fn new(schema: &TableSchema, keys: Vec<Key>) -> SqlResult<Self> {
        let columns = list_key_columns(schema);
        let probe = KeyProbe::new(convert_to_arrays(&columns, &keys)?)?;
        Ok(Self {
            is_divisible: keys.len() > 1,
            keys,
            columns,
            probe,
            byte_count: Rc::default(),
            replay_byte_limit: usize::MAX,
        })
    }

    /// Returns the batch of the keys with the ascending `key_indices`.
    pub fn select_keys(&self, key_indices: &[usize]) -> SqlResult<Self> {
        let keys = key_indices.iter().map(|&index| self.keys[index].clone()).collect_vec();
        let probe = KeyProbe::new(convert_to_arrays(&self.columns, &keys)?)?;
        let (columns, byte_count) = (self.columns.clone(), self.byte_count.clone());
        Ok(Self { keys, columns, probe, byte_count, ..*self })
    }

    /// Accounts for `byte_count` more bytes, and fails if the batch must be divided.
    pub fn charge_bytes(&self, byte_count: usize) -> SqlResult<()> {
        self.byte_count.set(self.byte_count.get().saturating_add(byte_count));
        if self.is_over_limit() {
            let message = format!("a batch of keys takes over {MAX_BATCH_BYTE_COUNT} bytes");
            return Err(SqlError::new(SqlState::OUT_OF_MEMORY, message));
        }
        Ok(())
    }

    /// Fails if a replay must not hold operations of `byte_count` bytes.
    pub fn check_replay_size(&self, byte_count: usize) -> SqlResult<()> {
        if byte_count > self.replay_byte_limit {
            let message = format!("a replay takes over {} bytes", self.replay_byte_limit);
            return Err(SqlError::new(SqlState::OUT_OF_MEMORY, message));
        }
        Ok(())
    }

    /// Returns the rows of `segment` that have the keys, whatever their flags.
    pub fn find_rows(&self, segment: &StoredSegment) -> SqlResult<KeyRows> {
        let find_matches = || -> SqlResult<_> {
            let mut matches = segment.data.find_keys(&self.probe)?;
            matches.sort_unstable_by_key(|found| found.row_index);
            matches.dedup_by_key(|found| found.row_index);
            Ok(matches)
        };
        let ([key], true) = (&self.keys[..], segment.data.has_repeated_key_hashes()) else {
            return find_matches().map(KeyRows::Matches);
        };
        // A counter can have all rows of a segment, and is read thousands of times a second.
        let (cache, cache_key) = (&segment.commits.cache.key_rows, (segment.id, key.clone()));
        if let Some(rows) = cache.get(&cache_key) {
            return Ok(KeyRows::OfOnlyKey(rows));
        }
        let rows: RoaringBitmap = find_matches()?.iter().map(|found| found.row_index).collect();
        let rows = Arc::new(rows);
        if rows.len() >= MIN_CACHED_ROW_COUNT {
            cache.insert(cache_key, rows.clone());
        }
        Ok(KeyRows::OfOnlyKey(rows))
    }

    /// Sets the entry of `marks` of each key that one of the `rows` of `segment` has.
    pub fn mark_keys(
        &self,
        segment: &StoredSegment,
        rows: &RoaringBitmap,
        marks: &mut [bool],
    ) -> SqlResult<()> {
        if rows.is_empty() {
            return Ok(());
        }
        match self.find_rows(segment)? {
            KeyRows::OfOnlyKey(key_rows) => marks[0] |= !key_rows.is_disjoint(rows),
            KeyRows::Matches(matches) => {
                for KeyMatch { key_index, row_index } in matches {
                    marks[key_index as usize] |= rows.contains(row_index);
                }
            }
        }
        Ok(())
    }

    fn is_over_limit(&self) -> bool {
        self.is_divisible && self.byte_count.get() > MAX_BATCH_BYTE_COUNT
    }
}

impl KeyRows {
    /// Iterates over key indices, each with a number of its rows. An index may repeat.
    pub fn count_by_key(&self) -> impl Iterator<Item = (usize, u64)> {
        match self {
            Self::OfOnlyKey(rows) => {
                Either::Left((!rows.is_empty()).then(|| (0, rows.len())).into_iter())
            }
            Self::Matches(matches) => {
                Either::Right(matches.iter().map(|found| (found.key_index as usize, 1)))
            }
        }
    }

    /// Iterates over the matches among `rows`, in row order.
    pub fn iter_range(&self, rows: Range<u32>) -> impl Iterator<Item = KeyMatch> {
        match self {
            Self::OfOnlyKey(key_rows) => Either::Left(
                (key_rows.range(rows.start.min(rows.end)..rows.end))
                    .map(|row_index| KeyMatch { key_index: 0, row_index }),
            ),
            Self::Matches(matches) => {
                let start = matches.partition_point(|found| found.row_index < rows.start);
                let matches = matches[start..].iter().copied();
                Either::Right(matches.take_while(move |found| found.row_index < rows.end))
            }
        }
    }
}

impl Default for BatchSizer {
    fn default() -> Self {
        Self::new(MAX_KEY_BATCH_SIZE)
    }
}

impl BatchSizer {
    pub fn new(max_key_count: usize) -> Self {
        Self { key_count: max_key_count, max_key_count, replay_byte_limit: usize::MAX }
    }

    /// Passes all distinct `keys` to `process_batch`, in ascending order. A call that fails in
    /// [`KeyBatch::charge_bytes`] must have no effect.
    pub fn process_keys(
        &mut self,
        schema: &TableSchema,
        keys: impl IntoIterator<Item = Key>,
        mut process_batch: impl FnMut(&KeyBatch) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let keys = keys.into_iter().sorted_unstable().dedup().collect_vec();
        let mut start = 0;
        while start < keys.len() {
            start += self.process_first_batch(schema, &keys[start..], &mut process_batch)?;
        }
        Ok(())
    }

    /// Does the same for one batch of the strictly ascending `keys`, and returns its key count.
    pub fn process_first_batch(
        &mut self,
        schema: &TableSchema,
        keys: &[Key],
        mut process_batch: impl FnMut(&KeyBatch) -> SqlResult<()>,
    ) -> SqlResult<usize> {
        loop {
            let key_count = self.key_count.min(keys.len());
            let mut batch = KeyBatch::new(schema, keys[..key_count].to_vec())?;
            batch.replay_byte_limit = self.replay_byte_limit;
            match process_batch(&batch) {
                Err(_) if batch.is_over_limit() => self.key_count = key_count.div_ceil(4),
                result => {
                    let key_size = (batch.byte_count.get() / key_count.max(1)).max(1);
                    self.key_count =
                        (MAX_BATCH_BYTE_COUNT / 2 / key_size).clamp(1, self.max_key_count);
                    return result.map(|()| key_count);
                }
            }
        }
    }
}
