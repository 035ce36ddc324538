//! The queries that a session has no room for, merged into one for each table.
//!
//! The merged query has the meet of their cuts, and has selected at least their rows and columns. So a limit of the
//! session's memory can add a conflict, but removes none.

use std::collections::HashMap;
use std::sync::Arc;

use rumordb_types::TableId;

use super::operations::RowId;
use super::selections::Selection;

/// The size of the Bloom filter of one table, which takes 8 KiB.
const WORD_COUNT: usize = 1024;
const HASH_COUNT: u32 = 3;
/// The tables that a session queries can be temporary ones, and so have no other bound.
const MAX_TABLE_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct EvictedReads(HashMap<TableId, MergedRead>);

struct MergedRead {
    /// Its time is that of the latest query.
    selection: Selection,
    /// The key hashes of the selected rows. `None` stands for all.
    filter: Option<Vec<u64>>,
    /// Whether the memory budget has forced a merge, which discards the value hashes even of recent queries.
    is_compacted: bool,
}

impl EvictedReads {
    /// Adds the query `selection`, which has returned the rows of `table` with `key_hashes`, or with `None` any.
    pub fn add_read(&mut self, table: TableId, key_hashes: Option<&[u64]>, selection: &Selection) {
        if key_hashes.is_some_and(<[u64]>::is_empty) {
            return;
        }
        if self.0.len() >= MAX_TABLE_COUNT && !self.0.contains_key(&table) {
            let oldest_time = self.0.values().map(|read| read.selection.time).min();
            self.0.retain(|_, read| Some(read.selection.time) != oldest_time);
        }
        let read = self.0.entry(table).or_insert_with(|| MergedRead {
            selection: Selection {
                table,
                values: selection.values.remove_certainty().into(),
                ..selection.clone()
            },
            filter: key_hashes.map(|_| vec![0; WORD_COUNT]),
            is_compacted: false,
        });
        read.selection.time = read.selection.time.max(selection.time);
        if !read.selection.values.includes_columns(&selection.values) {
            read.selection.values = selection.values.merge_columns(&read.selection.values).into();
        }
        if !selection.cut.covers(&read.selection.cut) {
            Arc::make_mut(&mut read.selection.cut).meet(&selection.cut);
        }
        match (&mut read.filter, key_hashes) {
            (Some(words), Some(key_hashes)) => {
                for (index, mask) in key_hashes.iter().copied().flat_map(list_bits) {
                    words[index] |= mask;
                }
            }
            (filter, _) => *filter = None,
        }
    }

    /// Forgets the queries of `table` if the latest of them satisfies `is_removed`.
    pub fn remove_table(&mut self, table: TableId, is_removed: impl Fn(&Selection) -> bool) {
        self.0.retain(|&id, read| id != table || !is_removed(&read.selection));
    }

    /// Makes the queries of `source` count for `target`, which has the same keys.
    pub fn move_table(&mut self, source: TableId, target: TableId) {
        let Some(mut read) = self.0.remove(&source) else { return };
        read.selection.table = target;
        if let Some(other) = self.0.insert(target, read) {
            self.add_read(target, None, &other.selection);
            self.0.entry(target).and_modify(|read| read.is_compacted |= other.is_compacted);
        }
    }

    /// Returns the merged query of the table of `row`, if that may have selected it.
    pub fn find_selection(&self, (table, key_hash): RowId) -> Option<&Selection> {
        let MergedRead { selection, filter, .. } = self.0.get(&table)?;
        let has_bits =
            |words: &Vec<u64>| list_bits(key_hash).all(|(index, mask)| words[index] & mask != 0);
        filter.as_ref().is_none_or(has_bits).then_some(selection)
    }

    /// Returns whether `selection` is one of the merged queries.
    pub fn contains_selection(&self, selection: &Selection) -> bool {
        self.0.get(&selection.table).is_some_and(|read| std::ptr::eq(&read.selection, selection))
    }

    /// Records that the memory budget has forced queries into the merged ones.
    pub fn record_compaction(&mut self) {
        self.0.values_mut().for_each(|read| read.is_compacted = true);
    }

    /// Returns whether `selection` is a merged query that existed at a [`Self::record_compaction`].
    pub fn is_compacted(&self, selection: &Selection) -> bool {
        self.contains_selection(selection) && self.0[&selection.table].is_compacted
    }

    pub fn measure_size(&self) -> usize {
        let measure_read = |read: &MergedRead| {
            read.selection.measure_size() + read.filter.as_deref().map_or(0, size_of_val)
        };
        self.0.values().map(measure_read).sum()
    }

    /// Makes each merged query count for all rows of its table.
    pub fn remove_filters(&mut self) {
        self.0.values_mut().for_each(|read| read.filter = None);
    }

    pub fn list_selections(&self) -> impl Iterator<Item = &Selection> {
        self.0.values().map(|read| &read.selection)
    }
}

/// Iterates over the word index and the mask of each bit of `key_hash`.
fn list_bits(key_hash: u64) -> impl Iterator<Item = (usize, u64)> {
    (0..HASH_COUNT).map(move |number| {
        let bit = (key_hash >> (16 * number)) as usize % (64 * WORD_COUNT);
        (bit / 64, 1 << (bit % 64))
    })
}
