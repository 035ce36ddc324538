//! The values of the local copy that an entry of the outbox has overwritten.
//!
//! Such an overwrite hides each change of the cluster, although the copy's cut has that change. It lists the
//! change as a conflict when it applies, but it can be rejected or become void. So each later edit of the
//! value names the overwrite. Unless that is a valid part of its cut, the edit counts as having seen only the
//! store's transactions from that one on.

use std::hash::{DefaultHasher, Hash, Hasher};

use imbl::OrdMap;
use rumordb_types::{ColumnId, Operation, TableSchema};

use super::operations::PendingOperation;

/// The last unreleased sequence that has overwritten a value, by the hash of its table, key and column.
/// A clone is a cheap snapshot. The outbox restores the map after a restart.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PendingOverwrites(OrdMap<u64, u64>);

impl PendingOverwrites {
    /// Adds `pending`, which writes the local table with `schema`.
    pub(super) fn add_operation(&mut self, schema: &TableSchema, pending: &PendingOperation) {
        let (operation, (sequence, _)) = (&pending.operation, pending.position);
        match operation {
            Operation::Delete { .. } => self.add_deletion(schema, operation, sequence),
            _ => (list_overwritten_columns(schema, operation).into_iter())
                .for_each(|column| self.add_overwrite(schema, operation, column, sequence)),
        }
    }

    /// Records that the entry with `sequence` has hidden `column` of the row of `operation`.
    pub(super) fn add_overwrite(
        &mut self,
        schema: &TableSchema,
        operation: &Operation,
        column: ColumnId,
        sequence: u64,
    ) {
        self.0.insert(hash_cell(schema, operation, Some(column)), sequence);
    }

    /// Records that the entry with `sequence` has hidden all columns of the row of `operation`.
    pub(super) fn add_deletion(
        &mut self,
        schema: &TableSchema,
        operation: &Operation,
        sequence: u64,
    ) {
        let last_sequence = self.0.entry(hash_cell(schema, operation, None)).or_default();
        *last_sequence = sequence.max(*last_sequence);
    }

    /// Removes the overwrites of the entries up to `released_sequence`, which are replicated and in the cut.
    pub(super) fn remove_released(&mut self, released_sequence: u64) {
        for (cell, &sequence) in &self.0.clone() {
            if sequence <= released_sequence {
                self.0.remove(cell);
            }
        }
    }

    /// Returns the index in `schema` of each column of the row of `operation` that has a pending overwrite,
    /// with the last sequence of one.
    pub(crate) fn list_columns(
        &self,
        schema: &TableSchema,
        operation: &Operation,
    ) -> Vec<(usize, u64)> {
        let find_sequence = |column| self.0.get(&hash_cell(schema, operation, column)).copied();
        let (deletion, columns) = (find_sequence(None), schema.columns.iter().enumerate());
        let columns = columns.filter_map(|(index, column)| {
            Some((index, find_sequence(Some(column.id)).max(deletion)?))
        });
        columns.collect()
    }
}

/// Returns the columns whose values `operation` discards.
pub(super) fn list_overwritten_columns(
    schema: &TableSchema,
    operation: &Operation,
) -> Vec<ColumnId> {
    match operation {
        Operation::Delete { .. } => schema.columns.iter().map(|column| column.id).collect(),
        Operation::Update { assignments, .. } | Operation::Upsert { assignments, .. } => {
            let overwrites = assignments.iter().filter(|found| !found.action.is_increment());
            overwrites.map(|assignment| assignment.column).collect()
        }
        _ => Vec::new(),
    }
}

/// Identifies `column` of the row of `operation`. `None` stands for all columns.
fn hash_cell(schema: &TableSchema, operation: &Operation, column: Option<ColumnId>) -> u64 {
    let mut hasher = DefaultHasher::new();
    (schema.id, column).hash(&mut hasher);
    operation.iter_key(schema).for_each(|value| value.hash(&mut hasher));
    hasher.finish()
}
