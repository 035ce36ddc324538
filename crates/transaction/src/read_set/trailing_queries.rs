//! The queries of a transaction that follow its writes, and so show the values that it has set.
//!
//! ```sql
//! BEGIN; UPDATE stock SET quantity = 9 WHERE id = 1; SELECT quantity FROM stock WHERE id = 1; COMMIT;
//! ```
//!
//! Such a query precedes the commit, but is the source of the next write of those values as if it followed it.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use rumordb_types::{ColumnId, Operation, TableId};

use super::operations::{
    Cell, RowId, get_assignments, identify_row, list_operations, replaces_row,
};
use super::own_writes::MAX_WRITTEN_KEY_COUNT;
use super::{Access, ScannedKeys, SelectedValues};
use crate::WriteSet;

/// A further lookup or scan counts for all rows of its table.
const MAX_LOOKUP_COUNT: usize = 1024;
const MAX_SCAN_COUNT: usize = 32;

/// Each query has the number of the transaction's mutations that precede it.
#[derive(Default)]
pub(crate) struct TrailingQueries {
    lookups: HashMap<RowId, usize>,
    scans: Vec<(TableId, Arc<ScannedKeys>, usize)>,
    tables: HashMap<TableId, usize>,
    rows_without_cut: HashMap<RowId, Arc<SelectedValues>>,
}

/// What those queries have shown of the writes of a commit.
#[derive(Default)]
pub(crate) struct ReselectedValues {
    /// The values whose last write a query has followed. `None` stands for a write of the whole row.
    pub(super) values: HashSet<Cell>,
    /// The inserted rows whose lookups have read no cut.
    pub(super) rows_without_cut: HashMap<RowId, Arc<SelectedValues>>,
}

impl TrailingQueries {
    /// Adds a query of `table` that follows `mutation_count` mutations.
    pub(super) fn add_query(
        &mut self,
        (table, access): (TableId, &Access),
        mutation_count: usize,
        has_cut: bool,
    ) {
        match *access {
            Access::Aggregation(_) => {}
            Access::Lookup(key_hash, ref values) if self.lookups.len() < MAX_LOOKUP_COUNT => {
                self.lookups.insert((table, key_hash), mutation_count);
                self.rows_without_cut
                    .extend((!has_cut).then(|| ((table, key_hash), values.clone())));
            }
            Access::KeyedScan(ref keys) if self.scans.len() < MAX_SCAN_COUNT => {
                self.scans.push((table, keys.clone(), mutation_count));
            }
            _ => drop(self.tables.insert(table, mutation_count)),
        }
    }

    /// Records that only the first `mutation_count` mutations remain.
    pub fn truncate_mutations(&mut self, mutation_count: usize) {
        let counts = self.lookups.values_mut().chain(self.tables.values_mut());
        for count in counts.chain(self.scans.iter_mut().map(|(.., count)| count)) {
            *count = mutation_count.min(*count);
        }
    }

    /// Returns the values of `writes` that the queries may have shown.
    pub fn into_values(self, writes: &WriteSet) -> ReselectedValues {
        if self.lookups.is_empty() && self.scans.is_empty() {
            return ReselectedValues::default();
        }
        let mutations = (0..).map_while(|index| writes.get_mutation(index)).enumerate();
        let operations = mutations.flat_map(|(index, mutation)| {
            list_operations(std::slice::from_ref(mutation)).map(move |found| (index, found))
        });
        let mut values = HashSet::new();
        for (index, (schema, operation)) in operations.take(MAX_WRITTEN_KEY_COUNT) {
            let row = identify_row(schema, operation);
            let is_reselected = self.has_later_query(row, index);
            for column in list_set_columns(operation) {
                match is_reselected {
                    true => values.insert((row, column)),
                    false => values.remove(&(row, column)),
                };
            }
        }
        ReselectedValues { values, rows_without_cut: self.rows_without_cut }
    }

    /// Returns whether a query after the mutation with `index` may have returned `row`.
    fn has_later_query(&self, row: RowId, index: usize) -> bool {
        let mut counts = self.lookups.get(&row).into_iter().chain(self.tables.get(&row.0));
        counts.any(|&count| count > index)
            || self.scans.iter().any(|(table, keys, count)| {
                *table == row.0 && *count > index && keys.may_contain_key(row.1)
            })
    }
}

/// Returns the columns that `operation` writes other than by an increment. `None` stands for all.
fn list_set_columns(operation: &Operation) -> Vec<Option<ColumnId>> {
    if replaces_row(operation) {
        return vec![None];
    }
    let assignments = get_assignments(operation).iter();
    assignments
        .filter(|found| !found.action.is_increment())
        .map(|found| Some(found.column))
        .collect()
}
