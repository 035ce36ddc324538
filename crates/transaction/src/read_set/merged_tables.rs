//! The merged queries of the tables that [`EvictedReads`](super::evicted_reads::EvictedReads) has no room for, merged
//! into one for all of them.
//!
//! Before the session writes such a table, that query becomes one of all its rows and columns.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use rumordb_catalog::CatalogTable;
use rumordb_types::{TableId, VersionVector};

use super::hash_filter::HashFilter;
use super::returned_rows::ReturnedRows;
use super::selections::{Selection, Selections};
use super::{Exposure, SelectedValues};

pub(super) struct MergedTables {
    /// The time of the latest query, and the meet of all cuts.
    time: Duration,
    cut: Arc<VersionVector>,
    /// The names and the privilege ids of the tables. A successor of a table has one of the two.
    filter: HashFilter,
}

impl MergedTables {
    pub fn measure_size(&self) -> usize {
        self.filter.measure_size() + 16 * self.cut.iter().len()
    }
}

impl Selections {
    /// Moves the tables that exceed the limit of `evicted_reads` to `merged_tables`. No transaction may have written.
    pub fn merge_excess_tables(&mut self) {
        while let Some(Selection { table, time, cut, .. }) = self.evicted_reads.take_excess_table()
        {
            let merged = self.merged_tables.get_or_insert_with(|| MergedTables {
                time,
                cut: cut.clone(),
                filter: HashFilter::default(),
            });
            merged.time = merged.time.max(time);
            Arc::make_mut(&mut merged.cut).meet(&cut);
            for selected in self.selected_tables.iter().filter(|found| found.schema.id == table) {
                for hash in hash_table(&selected.name, selected.privilege_id) {
                    merged.filter.add_hash(hash);
                }
            }
        }
    }

    /// Makes `merged_tables` a query of `table`, if it may have read that or a predecessor.
    pub fn restore_merged_table(&mut self, table: &CatalogTable, returned_rows: &ReturnedRows) {
        let Some(MergedTables { time, cut, filter }) = &self.merged_tables else { return };
        let mut hashes = hash_table(&table.name, table.privilege_id).into_iter();
        if !table.is_temporary() && hashes.any(|hash| filter.may_contain_hash(hash)) {
            let values = SelectedValues::new(table.schema.clone(), Exposure::Possible, []).into();
            let selection =
                Selection { table: table.schema.id, time: *time, cut: cut.clone(), values };
            self.evicted_reads.add_read(selection.table, None, &selection);
            self.record_table(table, returned_rows);
        }
    }
}

fn hash_table(name: &str, privilege_id: TableId) -> [u64; 2] {
    let builder = BuildHasherDefault::<DefaultHasher>::default();
    [builder.hash_one(name), builder.hash_one(privilege_id)]
}
