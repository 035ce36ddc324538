//! Keeps the read sets of all sessions of a node within one budget.
//!
//! A session that the budget has no room for merges its queries, and forgets its own writes. Both can add
//! conflicts, and remove none. Its latest queries stay as long as possible, because most writes follow those.

use itertools::Itertools;

use super::merged_tables::MergedTables;
use super::selections::{Selection, Selections};
use super::{Exposure, ReadSet, SelectedValues};

/// The numbers of lookups, scans and written or returned rows that the first steps keep.
const KEPT_LOOKUP_COUNT: usize = 16;
const KEPT_SCAN_COUNT: usize = 4;
const KEPT_ROW_COUNT: usize = 32;

impl ReadSet {
    /// Shrinks the set until `reserve_memory` accepts its size in bytes, or nothing is left to merge. No
    /// transaction may be open.
    pub fn limit_memory(&mut self, mut reserve_memory: impl FnMut(usize) -> bool) {
        self.selections.end_transaction();
        let steps: [fn(&mut Self); 6] = [
            |set| set.unread_rows.remove_own_writers(KEPT_ROW_COUNT),
            |set| set.selections.merge_oldest_queries(KEPT_LOOKUP_COUNT, KEPT_SCAN_COUNT),
            |set| set.merge_returned_rows(KEPT_ROW_COUNT),
            |set| set.selections.writes.remove_oldest_rows(KEPT_ROW_COUNT),
            |set| set.selections.evicted_reads.remove_filters(),
            |set| set.selections.merge_oldest_queries(1, 1),
        ];
        for shrink_set in steps {
            if reserve_memory(self.measure_size()) {
                return;
            }
            shrink_set(self);
        }
        reserve_memory(self.measure_size());
    }

    /// Returns the approximate size in memory.
    fn measure_size(&self) -> usize {
        self.selections.measure_size()
            + self.returned_rows.measure_size()
            + self.unread_rows.measure_size()
    }

    /// Turns the returned values into merged queries, if they have over `max_row_count` rows.
    fn merge_returned_rows(&mut self, max_row_count: usize) {
        let selections = &mut self.selections;
        let has_schema = |table| selections.find_selected_schema(table).is_some();
        let rows = self.returned_rows.take_rows(max_row_count, has_schema);
        let rows = rows.into_iter().into_group_map_by(|(row, ..)| row.0);
        for (table, rows) in rows {
            let Some(schema) = selections.find_selected_schema(table).cloned() else { continue };
            let columns = rows.iter().flat_map(|(_, columns, _)| columns).unique();
            let columns =
                columns.filter_map(|&id| Some((schema.find_column_by_id(id)?, Exposure::Possible)));
            let values = SelectedValues::new(schema.clone(), Exposure::None, columns).into();
            let mut selection =
                Selection { table, time: selections.take_time(), cut: Default::default(), values };
            for ((_, key_hash), _, cut) in rows {
                selection.cut = cut;
                selections.evicted_reads.add_read(table, Some(&[key_hash]), &selection);
            }
        }
        selections.evicted_reads.record_compaction();
    }
}

impl Selections {
    fn measure_size(&self) -> usize {
        let scan_sizes = self
            .keyed_scans
            .iter()
            .map(|scan| scan.keys.measure_size() + scan.selection.measure_size());
        self.lookup_byte_count
            + self.lookups.capacity() * size_of::<((u64, u64), Vec<Selection>)>()
            + scan_sizes.sum::<usize>()
            + self.evicted_reads.measure_size()
            + self.merged_tables.as_ref().map_or(0, MergedTables::measure_size)
            + self.writes.measure_size()
    }

    /// Merges all queries but the latest `lookup_count` lookups and `scan_count` scans.
    fn merge_oldest_queries(&mut self, lookup_count: usize, scan_count: usize) {
        while self.keyed_scans.len() > scan_count {
            self.evict_scan(0);
        }
        self.evict_lookups(lookup_count);
        self.evicted_reads.record_compaction();
        self.lookups.shrink_to_fit();
        self.keyed_scans.shrink_to_fit();
    }
}

impl Selection {
    /// Returns its size in memory, as if no other query shared its cut.
    pub fn measure_size(&self) -> usize {
        size_of::<Self>() + self.values.measure_size() + 16 * self.cut.iter().len() + 48
    }
}
