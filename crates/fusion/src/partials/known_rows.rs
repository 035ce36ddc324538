//! The rows of some keys of a dimension at one cut.
//!
//! Each task derives its own from those of a label, and changes a few. So they are split into shards,
//! and a copy shares those that it does not change.

use std::collections::HashMap;
use std::ops::Index;
use std::sync::Arc;

use crate::lookup::DimensionRow;

const SHARD_COUNT: usize = 128;

/// The keys are identified by their hashes.
#[derive(Clone)]
pub(super) struct KnownRows {
    shards: [Option<Arc<HashMap<u64, DimensionRow>>>; SHARD_COUNT],
    row_count: usize,
}

impl Default for KnownRows {
    fn default() -> Self {
        Self { shards: [const { None }; SHARD_COUNT], row_count: 0 }
    }
}

impl KnownRows {
    pub fn count_rows(&self) -> usize {
        self.row_count
    }

    pub fn find_row(&self, hash: &u64) -> Option<&DimensionRow> {
        self.shards[*hash as usize % SHARD_COUNT].as_ref()?.get(hash)
    }

    pub fn contains_key(&self, hash: &u64) -> bool {
        self.find_row(hash).is_some()
    }

    pub fn insert_row(&mut self, hash: u64, row: DimensionRow) {
        let shard = self.shards[hash as usize % SHARD_COUNT].get_or_insert_default();
        self.row_count += usize::from(Arc::make_mut(shard).insert(hash, row).is_none());
    }
}

impl Index<&u64> for KnownRows {
    type Output = DimensionRow;

    fn index(&self, hash: &u64) -> &DimensionRow {
        self.find_row(hash).expect("the row of the key must be known")
    }
}
