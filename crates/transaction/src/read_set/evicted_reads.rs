//! The queries that a session has no room for, merged into one for each table.
//!
//! The merged query has the meet of their cuts, and has selected at least their rows and columns. So a limit of the
//! session's memory can add a conflict, but removes none.

use std::collections::HashMap;
use std::sync::Arc;

use rumordb_types::TableId;

use super::hash_filter::HashFilter;
use super::operations::RowId;
use super::selections::Selection;

/// The tables that a session queries can be temporary ones, and so have no other bound.
const MAX_TABLE_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct EvictedReads {
    tables: HashMap<TableId, MergedRead>,
    /// The number of added queries.
    read_count: u64,
}

struct MergedRead {
    /// Its time is that of the latest query.
    selection: Selection,
    /// The key hashes of the selected rows, as far as they are known.
    filter: HashFilter,
    /// Whether a query may have selected other rows.
    has_unknown_keys: bool,
    /// The number of queries of any table that had been added at its last one.
    read_number: u64,
    /// Whether the memory budget has forced a merge, which discards the value hashes even of recent queries.
    is_compacted: bool,
}

impl EvictedReads {
    /// Adds the query `selection`, which has returned the rows of `table` with `key_hashes`, or with `None` any.
    pub fn add_read(&mut self, table: TableId, key_hashes: Option<&[u64]>, selection: &Selection) {
        if key_hashes.is_some_and(<[u64]>::is_empty) {
            return;
        }
        self.read_count += 1;
        let read = self.tables.entry(table).or_insert_with(|| MergedRead {
            selection: Selection {
                table,
                values: selection.values.remove_certainty().into(),
                ..selection.clone()
            },
            filter: HashFilter::default(),
            has_unknown_keys: false,
            read_number: 0,
            is_compacted: false,
        });
        read.read_number = self.read_count;
        read.selection.time = read.selection.time.max(selection.time);
        if !read.selection.values.includes_columns(&selection.values) {
            read.selection.values = selection.values.merge_columns(&read.selection.values).into();
        }
        if !selection.cut.covers(&read.selection.cut) {
            Arc::make_mut(&mut read.selection.cut).meet(&selection.cut);
        }
        read.has_unknown_keys |= key_hashes.is_none();
        key_hashes.into_iter().flatten().for_each(|&key_hash| read.filter.add_hash(key_hash));
    }

    /// If there are over `MAX_TABLE_COUNT` tables, removes and returns the one that has had no query for longest.
    pub fn take_excess_table(&mut self) -> Option<Selection> {
        if self.tables.len() <= MAX_TABLE_COUNT {
            return None;
        }
        let (&table, _) = self.tables.iter().min_by_key(|(_, read)| read.read_number)?;
        Some(self.tables.remove(&table)?.selection)
    }

    /// Forgets the queries of `table` if the latest of them satisfies `is_removed`.
    pub fn remove_table(&mut self, table: TableId, is_removed: impl Fn(&Selection) -> bool) {
        self.tables.retain(|&id, read| id != table || !is_removed(&read.selection));
    }

    /// Makes the queries of `source` count for `target`, which has the same keys.
    pub fn move_table(&mut self, source: TableId, target: TableId) {
        let Some(mut read) = self.tables.remove(&source) else { return };
        read.selection.table = target;
        if let Some(other) = self.tables.insert(target, read) {
            self.add_read(target, None, &other.selection);
            self.tables.entry(target).and_modify(|read| read.is_compacted |= other.is_compacted);
        }
    }

    /// Returns the merged query of the table of `row`, if that may have selected it.
    pub fn find_selection(&self, (table, key_hash): RowId) -> Option<&Selection> {
        let read = self.tables.get(&table)?;
        (read.has_unknown_keys || read.filter.may_contain_hash(key_hash)).then_some(&read.selection)
    }

    /// Returns whether `selection` is a merged query, and one of its parts with known keys may have returned `row`.
    pub fn has_returned_row(&self, selection: &Selection, (_, key_hash): RowId) -> bool {
        self.contains_selection(selection)
            && self.tables[&selection.table].filter.may_contain_hash(key_hash)
    }

    /// Returns whether `selection` is one of the merged queries.
    pub fn contains_selection(&self, selection: &Selection) -> bool {
        self.tables
            .get(&selection.table)
            .is_some_and(|read| std::ptr::eq(&read.selection, selection))
    }

    /// Records that the memory budget has forced queries into the merged ones.
    pub fn record_compaction(&mut self) {
        self.tables.values_mut().for_each(|read| read.is_compacted = true);
    }

    /// Returns whether `selection` is a merged query that existed at a [`Self::record_compaction`].
    pub fn is_compacted(&self, selection: &Selection) -> bool {
        self.contains_selection(selection) && self.tables[&selection.table].is_compacted
    }

    pub fn measure_size(&self) -> usize {
        let measure_read =
            |read: &MergedRead| read.selection.measure_size() + read.filter.measure_size();
        self.tables.values().map(measure_read).sum()
    }

    /// Makes each merged query count for all rows of its table.
    pub fn remove_filters(&mut self) {
        for read in self.tables.values_mut() {
            (read.filter, read.has_unknown_keys) = (HashFilter::default(), true);
        }
    }

    pub fn list_selections(&self) -> impl Iterator<Item = &Selection> {
        self.tables.values().map(|read| &read.selection)
    }
}
