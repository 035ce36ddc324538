//! The commits that repair the effects of void DDL on stored rows.
//!
//! Valid rows may lack a `NOT NULL` column that only void DDL has dropped. It then becomes nullable.
//! A void `DROP`, `TRUNCATE` or purge whose rows no replica still has is committed again.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_catalog::{Alteration, CatalogChange, CatalogRecord, is_placeholder};
use rumordb_segment::VECTOR_SIZE;
use rumordb_types::{
    ColumnDefinition, Cut, Mutation, PartitionId, SqlResult, Value, VersionVector,
};

use crate::replica::Table;
use crate::state::State;
use crate::storage::Storage;
use crate::stored_segment::SegmentKind;

impl State {
    /// Iterates over the void entries whose rows the replica of `partition` has discarded.
    fn list_irreversible_records(
        &self,
        partition: PartitionId,
    ) -> impl Iterator<Item = &CatalogRecord> {
        let replica = self.replicas.get(&partition).filter(|_| !self.seals.is_empty());
        let lacks_valid_drop = |table: &&Arc<Table>| {
            table.discarded.as_ref().is_some_and(|discarded| {
                let discarded = self.seals.select_valid_commits(discarded);
                self.catalog.find_drop(table.schema.id).is_none_or(|seen| !seen.covers(&discarded))
            })
        };
        let tables = replica.into_iter().flat_map(|replica| replica.tables.values());
        tables.filter(lacks_valid_drop).flat_map(move |table| {
            self.list_catalog_records().filter(|record| {
                record.discards_generation(table.schema.id)
                    && self.seals.is_void(record.provenance.commit.id)
            })
        })
    }
}

impl Storage {
    /// Returns the changes that allow NULL in each `NOT NULL` column that a valid row lacks. That does not
    /// wait for a seal, which makes the row visible: if the `DROP COLUMN` arrives, they have no effect.
    pub fn list_null_relaxations(&self) -> SqlResult<Vec<CatalogChange>> {
        let (state, mut changes) = (self.state.load_full(), BTreeMap::new());
        for table in state.catalog.list_tables() {
            for replica in state.replicas.values() {
                let Some(stored) = replica.tables.get(&table.schema.id) else { continue };
                let has_placeholder = (0..stored.schema.columns.len())
                    .any(|index| is_placeholder(&stored.schema, index));
                if !has_placeholder && state.seals.is_empty() {
                    continue;
                }
                let valid = state.seals.select_valid_commits(&replica.vector);
                for column in table.schema.columns.iter().filter(|column| !column.is_nullable) {
                    if has_null_value(stored, column, &valid)? {
                        let alteration = Alteration::DropNotNull(column.id);
                        let change = state.catalog.build_alteration_mutation(table, alteration)?;
                        changes.insert((table.schema.id, column.id), change);
                    }
                }
            }
        }
        Ok(changes.into_values().collect())
    }

    /// Returns whether the replica of `partition` has discarded rows for a void purge, `DROP` or `TRUNCATE`.
    pub fn has_void_discard(&self, partition: PartitionId) -> bool {
        self.state.load().list_irreversible_records(partition).next().is_some()
    }

    /// Returns the writes that repeat those statements, with the cut that each commit must depend on.
    /// If no other replica has the rows, the table would else stay unreadable.
    pub fn list_irreversible_drops(&self, partition: PartitionId) -> Vec<(Mutation, Cut)> {
        let state = self.state.load();
        let build_write = |record: &CatalogRecord| {
            let mut cut = record.build_dependency_cut();
            state.seals.remove_void_commits(&mut cut.vector);
            (record.build_mutation(), cut)
        };
        let records = state.list_irreversible_records(partition);
        records.unique_by(|record| record.provenance.get_position()).map(build_write).collect()
    }
}

/// Returns whether one of `commits` has inserted a row into `table` that reads as NULL in `column`.
fn has_null_value(
    table: &Table,
    column: &ColumnDefinition,
    commits: &VersionVector,
) -> SqlResult<bool> {
    for segment in table.segments.iter().filter(|segment| segment.kind == SegmentKind::Inserted) {
        let null_count = match segment.data.get_column(column.id) {
            Some(stored) => stored.get_null_count(),
            None => usize::from(column.missing_value == Value::Null),
        };
        if null_count == 0 {
            continue;
        }
        let rows = segment.list_all_rows() - segment.commits.find_rows_outside(commits)?;
        for row_indices in &rows.iter().chunks(VECTOR_SIZE) {
            let columns = [(column.id, column.column_type)];
            if segment.data.take_rows(&columns, &row_indices.collect_vec())?[0].null_count() > 0 {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
