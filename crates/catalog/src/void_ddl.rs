//! The consequences of DDL whose commit is void.
//!
//! Such DDL does not apply. Valid commits may have written to a table, a generation or a column that
//! only it has created. Those count as dropped, so the writes are conflicts. DDL after a seal derives
//! other ids, so an equal statement does not adopt them.

use std::sync::Arc;

use itertools::Itertools;
use rumordb_types::encoding::hash_to_integer;
use rumordb_types::{ColumnId, TableId, TableSchema};

use super::{Catalog, is_placeholder};

/// The catalog derives ids by hashing. Lower ids belong to tables that it does not define.
const MIN_DERIVED_TABLE_ID: TableId = TableId(1 << 16);

impl Catalog {
    /// Returns the value that distinguishes a new table or column from the earlier ones with its name.
    pub(super) fn qualify_claim(&self, replaced_claim: Option<u64>) -> Option<u64> {
        match self.seal_count {
            0 => replaced_claim,
            count => Some(hash_to_integer(&(replaced_claim, count))),
        }
    }

    /// Drops the generations and columns of `stored_schemas` that no entry has created.
    pub fn drop_undeclared_objects<'a>(
        &mut self,
        stored_schemas: impl Iterator<Item = &'a TableSchema>,
    ) {
        let tables = self.tables.values().cloned().into_group_map_by(|table| table.schema.id);
        for stored in stored_schemas.filter(|schema| schema.id >= MIN_DERIVED_TABLE_ID) {
            let Some(table) = tables.get(&stored.id).and_then(|tables| tables.first()) else {
                self.ended_generations.entry(stored.id).or_default();
                continue;
            };
            let is_undeclared = |&(index, id): &(usize, ColumnId)| {
                !is_placeholder(stored, index) && table.schema.find_column_by_id(id).is_none()
            };
            let columns = stored.columns.iter().map(|column| column.id).enumerate();
            for (_, id) in columns.filter(is_undeclared) {
                let alterations = self.alterations.entry(table.original_id).or_default();
                Arc::make_mut(alterations).dropped_columns.entry(id).or_default();
            }
        }
    }
}
