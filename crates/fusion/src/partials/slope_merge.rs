//! Merges tables of slopes, one range of hashes at a time.

use std::ops::Range;

use itertools::Itertools;
use rumordb_execution::TimeSlice;
use rumordb_kernels::{deduplicate_hashes, gather_values};
use rumordb_types::SqlResult;

use super::slope_table::{Page, SlopeEntries, SlopeTable, SlopeWriter};

/// Reads the keys of a table in order.
struct TableCursor<'a> {
    table: &'a SlopeTable,
    /// The index in the merged table of each group of `table`.
    group_indices: &'a [u32],
    next_page_index: usize,
    page: Page,
    next_key_index: usize,
}

/// The keys of all tables in one range, by table.
#[derive(Default)]
struct RangeEntries {
    hashes: Vec<u64>,
    entries: SlopeEntries,
}

/// Writes the entries of `tables` to `writer`. Each comes with the indices of its groups in the result.
pub(super) async fn merge_tables(
    tables: &[(&SlopeTable, Vec<u32>)],
    mut writer: SlopeWriter,
) -> SqlResult<SlopeTable> {
    let mut cursors = Vec::from_iter(tables.iter().map(|(table, group_indices)| TableCursor {
        table,
        group_indices,
        next_page_index: 0,
        page: Page::default(),
        next_key_index: 0,
    }));
    // A range has about one page of each table.
    let first_hashes = tables.iter().flat_map(|(table, _)| table.list_first_hashes());
    let first_hashes = first_hashes.sorted_unstable().step_by(tables.len().max(1));
    let (result_count, mut time_slice) = (writer.get_result_count(), TimeSlice::start());
    for last_hash in first_hashes.skip(1).chain([u64::MAX]) {
        let mut range = RangeEntries::default();
        for cursor in &mut cursors {
            cursor.append_keys(last_hash, result_count, &mut range)?;
        }
        let (hashes, entries) = range.sort_entries(result_count);
        writer.write_entries(&hashes, &entries)?;
        time_slice.yield_if_expired().await;
    }
    writer.finish_table()
}

impl TableCursor<'_> {
    /// Moves the keys up to `last_hash` to `output`.
    fn append_keys(
        &mut self,
        last_hash: u64,
        result_count: usize,
        output: &mut RangeEntries,
    ) -> SqlResult<()> {
        loop {
            let Page { hashes, entries } = &self.page;
            let keys = self.next_key_index..hashes.partition_point(|&hash| hash <= last_hash);
            let Range { start, end } = entries.find_start(keys.start)..entries.find_start(keys.end);
            let RangeEntries { hashes: all_hashes, entries: all } = output;
            let offset = (all.group_indices.len() as u32).wrapping_sub(start as u32);
            all_hashes.extend_from_slice(&hashes[keys.clone()]);
            let entry_ends = entries.entry_ends[keys.clone()].iter();
            all.entry_ends.extend(entry_ends.map(|end| end.wrapping_add(offset)));
            let groups = &entries.group_indices[start..end];
            all.group_indices.extend(gather_values(self.group_indices, groups, |index| index));
            all.slopes.extend_from_slice(&entries.slopes[start * result_count..end * result_count]);
            self.next_key_index = keys.end;
            if keys.end < hashes.len() || self.next_page_index == self.table.count_pages() {
                return Ok(());
            }
            (self.page, self.next_key_index) = (self.table.read_page(self.next_page_index)?, 0);
            self.next_page_index += 1;
        }
    }
}

impl RangeEntries {
    /// Returns the distinct hashes in ascending order, and their entries.
    fn sort_entries(self, result_count: usize) -> (Vec<u64>, SlopeEntries) {
        let SlopeEntries { entry_ends, group_indices, slopes } = self.entries;
        let (hashes, key_indices) = deduplicate_hashes(&self.hashes);
        // The element of each key is first its entry count, and then the position of its next entry.
        let (mut positions, mut start) = (vec![0_u32; hashes.len()], 0);
        for (&key_index, &end) in key_indices.iter().zip(&entry_ends) {
            positions[key_index as usize] += end - std::mem::replace(&mut start, end);
        }
        let mut total = 0;
        positions.iter_mut().for_each(|position| total += std::mem::replace(position, total));
        // The prefix sums of `sources` are the indices of the entries before the sort. Each key of a table
        // has an entry, so this needs no loop of an unpredictable length for each key.
        let (mut sources, mut start) = (vec![1_u32; group_indices.len() + 1], 0);
        for (&key_index, &end) in key_indices.iter().zip(&entry_ends) {
            let position = &mut positions[key_index as usize];
            let first_source = &mut sources[*position as usize];
            *first_source = first_source.wrapping_add(start);
            *position += end - std::mem::replace(&mut start, end);
            let next_source = &mut sources[*position as usize];
            *next_source = next_source.wrapping_sub(end);
        }
        sources.pop();
        let mut source = u32::MAX;
        for element in &mut sources {
            source = source.wrapping_add(*element);
            *element = source;
        }
        let group_indices = gather_values(&group_indices, &sources, |index| index);
        if result_count > 1 {
            let list_slopes =
                |source| source * result_count as u32..(source + 1) * result_count as u32;
            sources = sources.into_iter().flat_map(list_slopes).collect();
        }
        let slopes = gather_values(&slopes, &sources, |slope| slope);
        (hashes, SlopeEntries { entry_ends: positions, group_indices, slopes })
    }
}
