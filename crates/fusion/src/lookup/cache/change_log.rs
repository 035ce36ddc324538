//! The changes of a dimension that its spilled blocks have not received.

use std::sync::Arc;

use arrow::buffer::ScalarBuffer;
use itertools::Itertools;
use rumordb_kernels::{
    IntegerVector, build_bitmap, filter_values, gather_values, list_set_bits, pack_bits,
};

use super::block::{Block, CachedColumn, EntryValues, intersect_hashes};

/// The latest row of each changed key. A *version* counts the times that the blocks were advanced.
#[derive(Clone)]
pub(super) struct ChangeLog {
    /// A column is NULL in the rows of the versions that lacked it.
    pub rows: Block,
    /// The version that has logged each of `rows`.
    pub versions: ScalarBuffer<u64>,
}

impl ChangeLog {
    pub fn new(changes: &Block, version: u64) -> Self {
        Self { rows: changes.clone(), versions: vec![version; changes.hashes.len()].into() }
    }

    /// Returns the rows after `oldest_version`, followed by `changes` as `version`, with their columns.
    pub fn merge_changes(&self, changes: &Block, version: u64, oldest_version: u64) -> Self {
        let (replaced_entries, _) = intersect_hashes(&self.rows.hashes, &changes.hashes);
        let is_kept = &pack_bits(&self.versions, |version| version > oldest_version)
            & &!&build_bitmap(self.versions.len(), replaced_entries);
        let columns = changes.values.columns.iter().map(|(column, _)| column.clone()).collect_vec();
        let mut kept = self.rows.values.filter_entries(&is_kept);
        let select_column = |column: &Arc<CachedColumn>| {
            let nulls = IntegerVector::repeat_value(None, kept.matches.len());
            (Arc::clone(column), kept.find_column(column).cloned().unwrap_or(nulls))
        };
        kept.columns = columns.iter().map(select_column).collect();
        let mut hashes = filter_values(&self.rows.hashes, &is_kept);
        let mut versions = filter_values(&self.versions, &is_kept);
        let kept_count = hashes.len() as u32;
        hashes.extend_from_slice(&changes.hashes);
        versions.resize(hashes.len(), version);
        let order = (0..kept_count)
            .merge_by(kept_count..hashes.len() as u32, |&one, &other| {
                hashes[one as usize] <= hashes[other as usize]
            })
            .collect_vec();
        let values = EntryValues::concatenate_pieces(&[kept, changes.values.clone()], &columns);
        Self {
            rows: Block {
                hashes: gather_values(&hashes, &order, |hash| hash).into(),
                values: values.take_entries(&order),
            },
            versions: gather_values(&versions, &order, |version| version).into(),
        }
    }

    /// Returns the ascending indices of the rows that follow `version`.
    pub fn list_later_rows(&self, version: u64) -> Vec<u32> {
        list_set_bits(&pack_bits(&self.versions, |row_version| row_version > version))
    }

    pub fn get_byte_count(&self) -> usize {
        2 * self.versions.inner().len() + self.rows.values.get_byte_count()
    }
}
